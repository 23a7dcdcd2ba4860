package io.purgedb.replication.sync;

import io.purgedb.cluster.MetadataCommand.AdvanceMoves;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.Move;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.storage.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Advances the moves whose target is this worker. It cuts over once the pre-copy is current, the
 * shard's copies serve and no purge consumer needs the source, and finishes once the new copy
 * serves. All of its progress is in the metadata, so it resumes after any failure.
 */
public final class MoveDriver {
  /** Finds the external purge consumers that still need the source of a move. */
  public interface ConsumerGuard {
    /** Returns the checkpoint names of those consumers, or fails if a copy does not answer. */
    CompletableFuture<List<String>> listAwaitedConsumers(ShardId shard, Move move);

    /** Gives {@code copy}, which serves in place of a lost one, the consumers' unread ids. */
    default CompletableFuture<?> transferBacklogs(ShardCopy copy) {
      return CompletableFuture.completedFuture(null);
    }
  }

  /** A move that is ready for its cut-over, except that {@code consumers} have a backlog. */
  public record ConsumerWait(ShardId shard, Move move, List<String> consumers) {}

  /** The latest call of the {@link ConsumerGuard} for a move, and the result of an earlier one. */
  private record ConsumerCheck(ConsumerWait lastResult, CompletableFuture<List<String>> call) {}

  /**
   * A pre-copy is current with a source if its latest round was complete, or one within this many
   * checks. Slow rounds with different sources need not end together.
   */
  private static final int ROUND_WINDOW_CHECK_COUNT = 5;

  /**
   * Finishing a move makes the source rewrite its log, so moves finish in batches. A move waits at
   * most this many checks for the others.
   */
  private static final int MAX_FINISH_DELAY_CHECK_COUNT = 25;

  private final QuorumContext context;
  private final Store store;
  private final MetadataService metadata;
  private final LocalCopies copies;
  private final SyncTarget target;
  private final ArrayDeque<Long> checkLogicalTimes = new ArrayDeque<>();
  private Map<ShardId, ConsumerCheck> consumerChecks = Map.of();
  private Map<ShardCopy, CompletableFuture<?>> backlogTransfers = Map.of();
  private ConsumerGuard consumerGuard = (_, _) -> CompletableFuture.completedFuture(List.of());
  private int finishDelayCheckCount;
  private boolean isSubmitting;

  public MoveDriver(
      QuorumContext context,
      Store store,
      MetadataService metadata,
      LocalCopies copies,
      SyncTarget target) {
    this.context = context;
    this.store = store;
    this.metadata = metadata;
    this.copies = copies;
    this.target = target;
  }

  public void setConsumerGuard(ConsumerGuard guard) {
    consumerGuard = guard;
  }

  public List<ConsumerWait> listConsumerWaits() {
    return consumerChecks.values().stream()
        .map(ConsumerCheck::lastResult)
        .filter(result -> !result.consumers().isEmpty())
        .toList();
  }

  /** Call it once per anti-entropy period. */
  public void checkMoves() {
    checkLogicalTimes.add(target.incrementLogicalClock());
    if (checkLogicalTimes.size() > ROUND_WINDOW_CHECK_COUNT) {
      checkLogicalTimes.remove();
    }
    List<AdvanceMoves.Step> steps = new ArrayList<>();
    List<AdvanceMoves.Step> finishSteps = new ArrayList<>();
    Map<ShardId, ConsumerCheck> nextChecks = new TreeMap<>();
    Map<ShardCopy, CompletableFuture<?>> nextTransfers = new HashMap<>();
    int moveCount = 0;
    for (ShardCopy copy : copies.activity.listBusyCopies()) {
      Move move = copy.role.findIncomingMove();
      if (move != null) {
        moveCount++;
        if (move.isCutOver()
            ? (copy.isServing() && pollBacklogTransfer(copy, move, nextTransfers))
            : (isReadyForCutOver(copy) && pollConsumerGuard(copy.getShard(), move, nextChecks))) {
          (move.isCutOver() ? finishSteps : steps)
              .add(new AdvanceMoves.Step(copy.getShard().databaseId(), move));
        }
      }
    }
    consumerChecks = nextChecks;
    backlogTransfers = nextTransfers;
    finishDelayCheckCount = finishSteps.isEmpty() ? 0 : finishDelayCheckCount + 1;
    if (finishSteps.size() == moveCount || finishDelayCheckCount > MAX_FINISH_DELAY_CHECK_COUNT) {
      steps.addAll(finishSteps);
    }
    if (!steps.isEmpty() && !isSubmitting) {
      isSubmitting = true;
      // The source erases its copy on a finish, so what the target pulled must be durable first.
      store
          .awaitSync()
          .thenCompose(_ -> metadata.submit(new AdvanceMoves(steps)))
          .whenCompleteAsync((_, _) -> isSubmitting = false, context.loop());
    }
  }

  /** Returns whether {@code move} may finish, and adds its transfer to {@code nextTransfers}. */
  private boolean pollBacklogTransfer(
      ShardCopy copy, Move move, Map<ShardCopy, CompletableFuture<?>> nextTransfers) {
    if (!copies.getLostNodeIds().contains(move.sourceNodeId())) {
      return true;
    }
    CompletableFuture<?> transfer = backlogTransfers.get(copy);
    if (transfer == null) {
      transfer = consumerGuard.transferBacklogs(copy);
    }
    nextTransfers.put(copy, transfer);
    return transfer.isDone();
  }

  /** Returns whether {@code move} may cut over. Otherwise adds its check to {@code nextChecks}. */
  private boolean pollConsumerGuard(
      ShardId shard, Move move, Map<ShardId, ConsumerCheck> nextChecks) {
    ConsumerCheck check = consumerChecks.get(shard);
    if (check == null || !check.lastResult.move.equals(move)) {
      check = startConsumerCheck(shard, move, List.of());
    }
    if (check.call.isCompletedExceptionally()) {
      check = startConsumerCheck(shard, move, check.lastResult.consumers);
    } else if (check.call.isDone()) {
      if (check.call.resultNow().isEmpty()) {
        return true;
      }
      check = startConsumerCheck(shard, move, check.call.resultNow());
    }
    nextChecks.put(shard, check);
    return false;
  }

  private ConsumerCheck startConsumerCheck(ShardId shard, Move move, List<String> lastConsumers) {
    CompletableFuture<List<String>> call = consumerGuard.listAwaitedConsumers(shard, move);
    return new ConsumerCheck(new ConsumerWait(shard, move, lastConsumers), call);
  }

  private boolean isReadyForCutOver(ShardCopy copy) {
    for (PeerLink link : copy.role.getPulledLinks()) {
      boolean isCurrent =
          isCurrent(link)
              || (link.hasRelay()
                  && context.rpc().isResponsive(link.getNodeId())
                  && copy.links.stream().anyMatch(this::isCurrent));
      if (!isCurrent && !copies.getLostNodeIds().contains(link.getNodeId())) {
        return false;
      }
    }
    return copy.isActive();
  }

  private boolean isCurrent(PeerLink link) {
    return (link.isCurrentWithServingPeer()
            || link.rounds.getCompletionLogicalTime() >= checkLogicalTimes.element())
        && link.isPeerServing()
        && context.rpc().isResponsive(link.getNodeId());
  }
}
