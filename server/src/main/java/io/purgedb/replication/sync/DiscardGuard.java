package io.purgedb.replication.sync;

import io.purgedb.replication.copy.CopyRole;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.quorum.QuorumProtocol;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.DiscardPolicy;
import io.purgedb.storage.ShardStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Lets at most one copy of a shard discard records whose read failed, because the error may be
 * transient. A copy records its loss in memory, and then asks both peers whether they have one. Of
 * two copies that do so at once, at least one sees the other's loss.
 */
public final class DiscardGuard implements DiscardPolicy {
  private static final long TIMEOUT_SECONDS = 30;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final QuorumContext context;
  private final LocalCopies copies;
  private final Map<ShardCopy, CompletableFuture<Void>> permitsByCopy = new HashMap<>();

  public DiscardGuard(QuorumContext context, LocalCopies copies) {
    this.context = context;
    this.copies = copies;
  }

  /** Completes once no peer of {@code damaged} has lost state, or fails after the timeout. */
  @Override
  public CompletableFuture<Void> awaitIntactPeers(ShardStore damaged) {
    ShardCopy copy = copies.findCopy(damaged.getShard());
    if (copy == null) {
      return CompletableFuture.completedFuture(null);
    }
    permitsByCopy.values().removeIf(CompletableFuture::isDone);
    long deadlineNanos = context.loop().getNanos() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    return permitsByCopy.computeIfAbsent(copy, _ -> pollPeers(copy, deadlineNanos));
  }

  /** Has no timeout, because the copies could not recover without intact peers either. */
  @Override
  public CompletableFuture<Boolean> awaitStartPermit() {
    if (copies.getAppliedVersion() == 0) {
      return context.loop().delay(RETRY_DELAY_NANOS).thenCompose(_ -> awaitStartPermit());
    }
    // The others are new.
    List<ShardCopy> replayed =
        copies.getCopies().stream().filter(ShardCopy::needsIncarnation).toList();
    replayed.stream().filter(this::isHolder).forEach(ShardCopy::recordLoss);
    return Futures.collectAll(replayed.stream().map(this::pollPeersAtStart).toList())
        .thenApply(results -> results.contains(true));
  }

  /** Returns whether an operator has accepted the loss of {@code copy}. */
  private CompletableFuture<Boolean> pollPeersAtStart(ShardCopy copy) {
    if (!isHolder(copy) || !copy.requiresIntactPeers()) {
      return CompletableFuture.completedFuture(isHolder(copy) && copy.lossGuard.hasLostState());
    }
    return checkPeers(copy)
        .thenCompose(
            arePeersIntact ->
                arePeersIntact
                    ? CompletableFuture.completedFuture(false)
                    : context
                        .loop()
                        .delay(RETRY_DELAY_NANOS)
                        .thenCompose(_ -> pollPeersAtStart(copy)));
  }

  /** Otherwise three other copies hold the shard. */
  private boolean isHolder(ShardCopy copy) {
    return copy.role.getKind() == CopyRole.Kind.HOLDER
        && copy.equals(copies.findCopy(copy.getShard()));
  }

  private CompletableFuture<Void> pollPeers(ShardCopy copy, long deadlineNanos) {
    if (!isHolder(copy)) {
      return CompletableFuture.completedFuture(null);
    }
    if (context.loop().getNanos() - deadlineNanos >= 0) {
      return CompletableFuture.failedFuture(
          new IOException(
              "cannot read records of shard %s, and keeps them because its peers did not confirm intact copies within %d s; check the disk"
                  .formatted(copy.getShard(), TIMEOUT_SECONDS)));
    }
    return checkPeers(copy)
        .thenCompose(
            arePeersIntact ->
                arePeersIntact
                    ? CompletableFuture.completedFuture(null)
                    : context
                        .loop()
                        .delay(RETRY_DELAY_NANOS)
                        .thenCompose(_ -> pollPeers(copy, deadlineNanos)));
  }

  /** Returns whether {@code copy} has peers, all of them answer, and none has lost state. */
  private CompletableFuture<Boolean> checkPeers(ShardCopy copy) {
    if (copy.links.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    return Futures.collectAll(requestPeerStates(copy))
        .handleAsync(
            (responses, failure) ->
                failure == null
                    && responses.stream().noneMatch(SyncProtocol.IncarnationResponse::hasLostState),
            context.loop());
  }

  private List<CompletableFuture<SyncProtocol.IncarnationResponse>> requestPeerStates(
      ShardCopy copy) {
    SyncProtocol.IncarnationRequest request =
        new SyncProtocol.IncarnationRequest(
            copy.getShard(), copy.getCopyIndex(), copy.role.getGeneration());
    return copy.links.stream()
        .map(
            link ->
                context
                    .rpc()
                    .call(
                        link.getNodeId(),
                        SyncProtocol.GET_INCARNATION,
                        request,
                        QuorumProtocol.TIMEOUT_NANOS))
        .toList();
  }
}
