package io.purgedb.simulator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.admin.VerifyResult;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.replication.copy.ChunkTable;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.History;
import io.purgedb.simulator.history.InvariantViolation;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks the copies and their files once the faults have ended. */
record FinalCopyCheck(SimulatedCluster cluster, OrderHistory history, DocumentClient documents) {
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(2);

  /** Also adds the documents of each copy to the history. */
  void awaitConvergence() {
    awaitNoProblem("I6", CONVERGENCE_TIMEOUT, this::findDivergence);
  }

  /**
   * No file may hold a purged write, or one that matches an erased order and that no release can
   * have admitted.
   */
  void checkErasedBytes() {
    awaitNoProblem("I15", ClusterConfig.ERASURE_DEADLINE, this::findLeak);
  }

  private void awaitNoProblem(
      String invariant, Duration timeout, Supplier<@Nullable String> findProblem) {
    long deadlineNanos = cluster.scheduler.getNanos() + timeout.toNanos();
    for (String problem = findProblem.get(); problem != null; problem = findProblem.get()) {
      if (cluster.scheduler.getNanos() > deadlineNanos) {
        throw new InvariantViolation(invariant, "after " + timeout, problem);
      }
      cluster.scheduler.runFor(Duration.ofSeconds(1));
    }
  }

  private @Nullable String findDivergence() {
    String divergence = cluster.findDivergence();
    if (divergence != null) {
      return divergence;
    }
    for (SimulatedCopy copy : cluster.getCopies()) {
      try {
        recordDocuments(copy);
        verifyCopy(copy);
      } catch (DatabaseException error) {
        // A load can reveal a flipped bit, after which the copy has to recover again.
        return copy + ": " + error.getReason();
      }
    }
    return null;
  }

  private void recordDocuments(SimulatedCopy copy) {
    long startTime = history.advanceTime();
    Map<String, Document> statesById = new LinkedHashMap<>();
    long continuityId = copy.store().getContinuityId();
    for (String id : history.listDocumentIds()) {
      DocumentKey key = cluster.getDatabase().computeKey(id.getBytes(UTF_8));
      if (cluster.getDatabase().getShard(key).equals(copy.getShard())) {
        checkCondition(copy.node().getWorkers().contains(copy.worker()), "its process crashed");
        Document state =
            cluster.scheduler.await(copy.node().call(() -> copy.store().load(key, true)));
        checkCondition(!ChunkTable.lacksChunk(copy.store(), state), "it lacks a chunk of " + id);
        checkCondition(!state.hasPendingLeaf(), id + " has a pending leaf");
        statesById.put(id, state);
      }
    }
    checkCondition(continuityId == copy.store().getContinuityId(), "it lost records");
    checkCondition(cluster.findDivergence() == null, "it changed during the check");
    checkCondition(!copy.getRules().getRuleSet().hasBlockedRule(), "a rule is BLOCKED");
    OrderHistory.Response response =
        new OrderHistory.Response(copy.toString(), startTime, history.advanceTime());
    statesById.forEach((id, state) -> documents.recordState(response, id, state));
  }

  /** Compares the bodies with those of the next copy, and with the indexes. */
  private void verifyCopy(SimulatedCopy copy) {
    SimulatedNode node = copy.node();
    for (Long next = 0L; next != null; ) {
      long cursor = next;
      VerifyResult result =
          cluster.scheduler.await(
              node.callAdmin(
                  admin ->
                      admin.verifyCopy(
                          cluster.getDatabase(), copy.getShard().index(), node.id, cursor, 0)));
      checkCondition(result.differences().isEmpty(), "verify reports " + result.differences());
      next = result.nextCursor();
    }
  }

  private static void checkCondition(boolean condition, String problem) {
    if (!condition) {
      throw DatabaseException.createUnavailable(problem);
    }
  }

  private @Nullable String findLeak() {
    for (RecordedWrite write : history.listWrites()) {
      for (SimulatedNode node : cluster.nodes) {
        if (mustBeErased(write, node) && node.disk.containsText(write.marker)) {
          return "the files %s of %s hold %s"
              .formatted(node.disk.findFilesContaining(write.marker), node, write);
        }
      }
    }
    return null;
  }

  /** A disk that returns after {@code erased} keeps superseded revisions until its compaction. */
  private boolean mustBeErased(RecordedWrite write, SimulatedNode node) {
    boolean mayBeSuperseded =
        write.content.isDeleted()
            || history.listWrites(write.documentId).stream()
                .anyMatch(other -> write.equals(history.findParent(other)));
    if (!node.isDeclaredLost() && history.isPurgedBefore(write, History.NEVER)) {
      return true;
    }
    return !node.isDeclaredLost()
        && !(mayBeSuperseded && node.mayHaveLostData())
        && history.orders.stream()
            .filter(order -> order.hasState(Receipt.State.ERASED) && order.matchesWrite(write))
            .anyMatch(
                order ->
                    order.getAdmissionTime() == History.NEVER
                        || write.endTime < order.getAdmissionTime());
  }
}
