package io.purgedb.replication.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.Move;
import io.purgedb.replication.copy.CopyRole;
import io.purgedb.replication.copy.CopyState;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.copy.SyncProtocol.IncarnationRequest;
import io.purgedb.replication.quorum.QuorumProtocol;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a copy recover although one peer, the <em>source</em>, cannot read an old record. The other
 * peer, the <em>relay</em>, needs only the source's latest changes. Three steps in this order
 * replace the round with the source:
 *
 * <ol>
 *   <li>The source has durably recorded the copy's incarnation, which voids the former disk's
 *       votes.
 *   <li>The relay completes a round with the source, and syncs.
 *   <li>The copy repeats its recovery phases with the relay.
 * </ol>
 *
 * <p>The copy requires the source again if the relay takes a new incarnation or is declared lost
 * before the end of step 3. The pre-copy that replaces a lost holder needs only step 2 for its
 * cut-over, and all three steps afterwards.
 */
public final class RecoveryRelay {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryRelay.class);

  /** The number of consecutive failed rounds with a source before the first attempt. */
  private static final int MIN_FAILURE_COUNT = 20;

  private final QuorumContext context;
  private final LocalCopies copies;
  private final BarrierService barrier;
  private final Set<ShardCopy> relayingCopies = new HashSet<>();

  public RecoveryRelay(QuorumContext context, LocalCopies copies, BarrierService barrier) {
    this.context = context;
    this.copies = copies;
    this.barrier = barrier;
    context.rpc().register(SyncProtocol.PULL_FROM_PEER, this::pullFromPeer);
  }

  /** Starts an attempt for each recovering copy whose rounds with a required peer keep failing. */
  public void startRelays() {
    for (ShardCopy copy : copies.activity.listBusyCopies()) {
      for (PeerLink source : copy.links) {
        if (source.getFailureCount() >= MIN_FAILURE_COUNT
            && (canRelay(source) || replacesLostHolder(copy))
            && relayingCopies.add(copy)) {
          source.resetFailureCount();
          if (canRelay(source)) {
            startRelay(source);
          } else {
            probeRelay(source);
          }
        }
      }
    }
  }

  private static boolean canRelay(PeerLink source) {
    ShardCopy copy = source.copy;
    return source.isSyncRequired()
        && copy.links.size() == 2
        && copy.canPull()
        && copy.role.getKind() == CopyRole.Kind.HOLDER
        && !(copy.getState() instanceof CopyState.TestingLeaves);
  }

  /** The cut-over of any other move would take a voting copy away. */
  private boolean replacesLostHolder(ShardCopy copy) {
    Move move = copy.role.findIncomingMove();
    return move != null
        && copy.role.getKind() == CopyRole.Kind.INCOMING
        && copy.links.size() == 2
        && copies.getLostNodeIds().contains(move.sourceNodeId());
  }

  private void probeRelay(PeerLink source) {
    context.handleOutcome(
        requestPull(source, source.copy.role.getGeneration()).exceptionally(_ -> false),
        hasPulled -> {
          relayingCopies.remove(source.copy);
          source.setHasRelay(hasPulled);
        },
        _ -> relayingCopies.remove(source.copy));
  }

  private static PeerLink getRelay(PeerLink source) {
    return source.copy.links.get(1 - source.copy.links.indexOf(source));
  }

  /** Returns whether the relay has completed and synced a new round with {@code source}. */
  private CompletableFuture<Boolean> requestPull(PeerLink source, int generation) {
    return context
        .rpc()
        .call(
            getRelay(source).getNodeId(),
            SyncProtocol.PULL_FROM_PEER,
            new IncarnationRequest(source.copy.getShard(), source.peerIndex, generation),
            SyncProtocol.TIMEOUT_NANOS);
  }

  private void startRelay(PeerLink source) {
    ShardCopy copy = source.copy;
    PeerLink relay = getRelay(source);
    int relayIncarnation = relay.getIncarnation();
    int incarnation = copy.getIncarnation().number();
    int generation = copy.role.getGeneration();
    context.handleOutcome(
        context
            .rpc()
            .call(
                source.getNodeId(),
                SyncProtocol.GET_INCARNATION,
                new IncarnationRequest(copy.getShard(), copy.getCopyIndex(), generation),
                QuorumProtocol.TIMEOUT_NANOS)
            .thenCompose(
                response ->
                    response.observed().incarnation() == incarnation
                        ? requestPull(source, generation)
                        : completedFuture(false)),
        hasPulled -> {
          relayingCopies.remove(copy);
          if (hasPulled
              && canRelay(source)
              && relay.getIncarnation() == relayIncarnation
              && copy.getIncarnation().number() == incarnation
              && copy.role.getGeneration() == generation) {
            LOGGER.warn(
                "The copy of shard {} cannot pull from node {}, and takes its changes from node {}",
                copy.getShard(),
                source.getNodeId(),
                relay.getNodeId());
            copy.replaceRequiredLink(source, relay);
          }
        },
        _ -> relayingCopies.remove(copy));
  }

  private CompletableFuture<Boolean> pullFromPeer(IncarnationRequest request) {
    ShardCopy copy = copies.getServingCopy(request.shard());
    BooleanSupplier hasSamePlacement = () -> copy.role.getGeneration() == request.generation();
    PeerLink source = copy.findLink(request.copyIndex());
    if (source == null || !hasSamePlacement.getAsBoolean()) {
      return completedFuture(false);
    }
    int incarnation = copy.getIncarnation().number();
    return barrier
        .awaitRound(source)
        .thenCompose(
            isComplete ->
                copy.store
                    .awaitSync()
                    .thenApply(
                        _ ->
                            isComplete
                                && copy.isServing()
                                && copy.getIncarnation().number() == incarnation
                                && hasSamePlacement.getAsBoolean()));
  }
}
