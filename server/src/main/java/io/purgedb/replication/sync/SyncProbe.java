package io.purgedb.replication.sync;

import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Measures the state of the local copies for an operator, by rounds that start after the request. A
 * copy's own state only shows the changes that it knows it lacks.
 */
public final class SyncProbe {
  /**
   * The result for one copy.
   *
   * @param isCurrent whether it serves and holds every change that was saved before the probe
   * @param connectedNodeIds the peers whose changes it can pull and store
   */
  public record Result(boolean isCurrent, List<Integer> connectedNodeIds) {
    public static final Result UNKNOWN = new Result(false, List.of());
  }

  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final QuorumContext context;
  private final LocalCopies copies;
  private final SyncTarget target;
  private final AntiEntropy antiEntropy;

  public SyncProbe(
      QuorumContext context, LocalCopies copies, SyncTarget target, AntiEntropy antiEntropy) {
    this.context = context;
    this.copies = copies;
    this.target = target;
    this.antiEntropy = antiEntropy;
  }

  public CompletableFuture<Map<ShardId, Result>> probeCopies() {
    long logicalTime = target.incrementLogicalClock();
    antiEntropy.requestRoundsForAllLinks();
    return awaitRounds(logicalTime, context.loop().getNanos() + TIMEOUT_NANOS)
        .thenApply(
            _ ->
                copies.getCopies().stream()
                    .collect(
                        Collectors.toMap(
                            ShardCopy::getShard, copy -> createResult(copy, logicalTime))));
  }

  private CompletableFuture<Void> awaitRounds(long logicalTime, long deadlineNanos) {
    boolean isPending =
        copies.getCopies().stream()
            .filter(copy -> copy.isServing() && !copy.isCatchingUp())
            .flatMap(copy -> copy.links.stream())
            .anyMatch(link -> isPending(link, logicalTime));
    return isPending && context.loop().getNanos() - deadlineNanos < 0
        ? context
            .loop()
            .delay(POLL_PERIOD_NANOS)
            .thenCompose(_ -> awaitRounds(logicalTime, deadlineNanos))
        : CompletableFuture.completedFuture(null);
  }

  private boolean isPending(PeerLink link, long logicalTime) {
    return !link.rounds.hasFailureAfter(logicalTime)
        && context.rpc().isReachable(link.getNodeId())
        && (!link.rounds.hasResponseAfter(logicalTime)
            || (!isCurrent(link.copy, logicalTime)
                && (link.rounds.isInFlight() || link.isPeerServing())));
  }

  private static Result createResult(ShardCopy copy, long logicalTime) {
    return new Result(
        isCurrent(copy, logicalTime),
        copy.links.stream()
            .filter(link -> link.rounds.hasResponseAfter(logicalTime))
            .map(link -> link.getNodeId())
            .sorted()
            .toList());
  }

  private static boolean isCurrent(ShardCopy copy, long logicalTime) {
    return copy.isServing()
        && (copy.links.isEmpty()
            || copy.links.stream().anyMatch(link -> link.rounds.hasRoundAfter(logicalTime)));
  }
}
