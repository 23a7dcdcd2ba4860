package io.purgedb.replication.rule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Document;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.model.Timelines;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.Vote;
import io.purgedb.replication.quorum.EditGate;
import io.purgedb.replication.rule.RuleProtocol.ApplyRequest;
import io.purgedb.replication.rule.RuleProtocol.IdRequest;
import io.purgedb.replication.rule.RuleProtocol.ReadResponse;
import io.purgedb.replication.sync.Barrier;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleTarget;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves the {@link RuleProtocol} from the local copies. A response reflects only synced state. */
public final class RuleReplica {
  private static final int MAX_RESPONSE_BYTES = 512 << 10;
  private static final byte[] NO_ID = {};

  private final QuorumContext context;
  private final LocalCopies copies;
  private final CopyWriter writer;
  private final Barrier barrier;
  private final EditGate gate;

  public RuleReplica(
      QuorumContext context,
      LocalCopies copies,
      CopyWriter writer,
      Barrier barrier,
      EditGate gate) {
    this.context = context;
    this.copies = copies;
    this.writer = writer;
    this.barrier = barrier;
    this.gate = gate;
    ViolationSweep sweep = new ViolationSweep(context.loop(), writer, barrier);
    context.rpc().register(RuleProtocol.APPLY, this::serveApplyRequest);
    context.rpc().register(RuleProtocol.READ, this::serveReadRequest);
    context
        .rpc()
        .register(
            RuleProtocol.ENFORCE,
            request ->
                sweep
                    .dropViolations(copies.getServingCopy(request.shard()), request.ruleIds())
                    .thenApply(_ -> true));
  }

  /** Repeats the merges of pending leaves that a restart or a failure interrupted. */
  public void mergePendingLeaves() {
    copies.activity.listBusyCopies().forEach(writer::mergePendingLeaves);
  }

  private CompletableFuture<Vote> serveApplyRequest(ApplyRequest request) {
    ShardId shard = request.shard();
    gate.checkWritable(shard.databaseId());
    ShardCopy copy = copies.getServingCopy(shard);
    int incarnation =
        request.incarnation() == RuleProtocol.ANY_INCARNATION
            ? copy.getIncarnation().number()
            : request.incarnation();
    CompletableFuture<Vote> response =
        Futures.awaitAll(
                request.targets().stream().map(target -> mergeCover(copy, target)).toList())
            .thenCompose(_ -> awaitEarlierPhases(copy, request.rules()))
            .thenRun(() -> checkIncarnation(copy, incarnation))
            .thenCompose(_ -> writer.mergeRules(copy, request.rules()))
            .thenRun(() -> checkIncarnation(copy, incarnation))
            .thenCompose(_ -> respondAfterSync(copy, copy.getVote()));
    gate.trackEdit(shard.databaseId(), response);
    return response;
  }

  private CompletableFuture<Void> mergeCover(ShardCopy copy, RuleTarget target) {
    Document absent = Document.createAbsent(target.key());
    return copy.store
        .load(target.key(), false)
        .thenApply(
            stored ->
                Timelines.addRemovedRoots(
                    target.createCovers(), stored, target.epoch(), context.hasLevel7()))
        .thenCompose(covers -> writer.merge(copy, absent.applyCovers(covers), NO_ID))
        // The result is the replaced state, which must not stay in memory until the last merge
        // ends.
        .thenRun(() -> {});
  }

  /**
   * A release and the erasure of a selector do not repeat the covers, so a copy that has missed the
   * saved Apply pulls it first.
   */
  private CompletableFuture<Void> awaitEarlierPhases(ShardCopy copy, List<Rule> rules) {
    boolean hasEarlierPhases =
        rules.stream()
            .filter(rule -> !(rule.selector() instanceof RuleSelector.None))
            .filter(
                rule ->
                    rule.phase() == RulePhase.RELEASED
                        || rule.selector() instanceof RuleSelector.Erased)
            .allMatch(rule -> copy.rules.getRuleSet().isDecided(rule.id()));
    return hasEarlierPhases
        ? completedFuture(null)
        : barrier
            .await(List.of(copy.getShard()))
            .thenAccept(
                passedShards -> {
                  if (passedShards.isEmpty()) {
                    throw Refusals.createCopyUnavailable(
                        "The copy of shard " + copy.getShard() + " may lack a saved order.");
                  }
                });
  }

  /** A copy with another incarnation may have lost the covers. */
  private static void checkIncarnation(ShardCopy copy, int incarnation) {
    if (!copy.isServing() || copy.getIncarnation().number() != incarnation) {
      throw Refusals.createCopyUnavailable(
          "The copy of shard " + copy.getShard() + " left service while it applied an order.");
    }
  }

  private CompletableFuture<ReadResponse> serveReadRequest(IdRequest request) {
    ShardCopy copy = copies.getServingCopy(request.shard());
    List<Rule> rules = new ArrayList<>();
    int idCount = 0;
    for (long sizeBytes = 0;
        idCount < request.ruleIds().size() && sizeBytes < MAX_RESPONSE_BYTES;
        idCount++) {
      Rule rule = copy.rules.getRuleSet().findRule(request.ruleIds().get(idCount));
      if (rule != null) {
        rules.add(rule);
        sizeBytes += rule.selector().json().length;
      }
    }
    return respondAfterSync(copy, new ReadResponse(copy.getVote(), idCount, rules));
  }

  private <R> CompletableFuture<R> respondAfterSync(ShardCopy copy, R response) {
    return writer.unwitnessedPurges.awaitWitnessedSync(copy).thenApply(_ -> response);
  }
}
