package io.purgedb.simulator.check;

import io.purgedb.index.IndexManager;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.search.IdRange;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.index.search.SearchResult;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.history.DocumentHistory;
import io.purgedb.simulator.history.History;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.simulator.history.Observation;
import io.purgedb.simulator.workload.Contents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * I6: all copies and indexes come to hold identical documents. Each copy's documents then pass
 * through the history's checkers, which proves I4 and I5 for every copy.
 */
final class CopiesAndIndexesConverge implements Checker {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_PERIOD = Duration.ofMillis(100);
  private static final int MAX_MARKER_COUNT = 32;

  private final SimulatedCluster cluster;
  private final History history;

  CopiesAndIndexesConverge(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
  }

  @Override
  public void checkFinalState() {
    long deadlineNanos = cluster.scheduler.getNanos() + TIMEOUT.toNanos();
    // A load can reveal a flipped bit, after which the copy has to recover again.
    for (String problem = findProblem(); problem != null; problem = findProblem()) {
      if (cluster.scheduler.getNanos() > deadlineNanos) {
        throw new InvariantViolation("I6", "no convergence in " + TIMEOUT, problem);
      }
      cluster.scheduler.runFor(POLL_PERIOD);
    }
  }

  private @Nullable String findProblem() {
    String divergence = cluster.findDivergence();
    if (divergence != null) {
      return divergence;
    }
    for (SimulatedCopy copy : cluster.getCopies()) {
      try {
        checkCopy(copy);
      } catch (DatabaseException error) {
        return copy + ": " + error.getReason();
      }
    }
    return null;
  }

  private void checkCopy(SimulatedCopy copy) {
    long updateSequence = copy.store().getUpdateSequence();
    long continuityId = copy.store().getContinuityId();
    Set<DocumentKey> liveKeys = new TreeSet<>();
    Set<String> staleMarkers = new LinkedHashSet<>();
    List<Observation> observations = new ArrayList<>();
    for (DocumentHistory document : history.getDocuments()) {
      if (!cluster.getDatabase().getShard(document.key).equals(copy.getShard())) {
        continue;
      }
      Document state = await(copy, () -> copy.store().load(document.key, true));
      List<KnownRevision> leaves = History.resolveLeaves(document, state.leaves());
      observations.add(
          new Observation(
              copy.toString(),
              document,
              history.advanceTime(),
              Observation.Scope.ALL_LEAVES,
              leaves));
      document
          .getRevisions()
          .forEach(known -> staleMarkers.add(KnownRevision.getMarker(known.content)));
      if (!leaves.isEmpty() && !leaves.getFirst().content.isDeleted()) {
        liveKeys.add(document.key);
        staleMarkers.remove(KnownRevision.getMarker(leaves.getFirst().content));
      }
    }
    Set<DocumentKey> listedKeys = listIds(copy);
    Set<DocumentKey> matchedKeys = search(copy, Contents.COMMON_TERM);
    Set<DocumentKey> staleKeys = new TreeSet<>();
    List<String> markers = List.copyOf(staleMarkers);
    for (int start = 0; start < markers.size(); start += MAX_MARKER_COUNT) {
      List<String> batch =
          markers.subList(start, Math.min(markers.size(), start + MAX_MARKER_COUNT));
      staleKeys.addAll(search(copy, String.join(" OR ", batch)));
    }
    if (updateSequence != copy.store().getUpdateSequence()
        || continuityId != copy.store().getContinuityId()
        || cluster.findDivergence() != null) {
      throw DatabaseException.createUnavailable("it changed during the check");
    }
    observations.forEach(history::recordObservation);
    if (!listedKeys.equals(liveKeys) || !matchedKeys.equals(liveKeys) || !staleKeys.isEmpty()) {
      throw new InvariantViolation(
          "I6",
          copy,
          "the live keys are %s, but the id index has %s, the text index %s, and stale terms match %s"
              .formatted(liveKeys, listedKeys, matchedKeys, staleKeys));
    }
  }

  private Set<DocumentKey> listIds(SimulatedCopy copy) {
    IndexManager indexes = copy.worker().getIndexManager();
    Set<DocumentKey> keys = new TreeSet<>();
    await(copy, () -> indexes.getQueries().scanIds(copy.store(), IdRange.ALL, 8192)).rows().stream()
        .filter(row -> row.id()[0] != '_')
        .forEach(row -> keys.add(row.key()));
    return keys;
  }

  private Set<DocumentKey> search(SimulatedCopy copy, String text) {
    IndexManager indexes = copy.worker().getIndexManager();
    long indexId = cluster.getDatabase().indexes().getFirst().id();
    SearchRequest request = SearchRequest.createInKeyOrder(indexId, Query.parse(text), null, 8192);
    List<SearchResult> results =
        await(copy, () -> indexes.getQueries().search(List.of(copy.store()), request));
    if (results.isEmpty()) {
      throw DatabaseException.createUnavailable("its text index declined the search");
    }
    return new TreeSet<>(results.getFirst().listKeys());
  }

  private <T> T await(SimulatedCopy copy, Supplier<CompletableFuture<T>> request) {
    // An I/O error from before the faults stopped may have restarted the node since.
    if (copy.node().getCopies().stream().noneMatch(open -> open.worker() == copy.worker())) {
      throw DatabaseException.createUnavailable("its process crashed");
    }
    return cluster.scheduler.await(copy.node().call(request));
  }
}
