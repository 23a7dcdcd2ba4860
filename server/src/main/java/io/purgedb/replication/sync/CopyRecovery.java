package io.purgedb.replication.sync;

import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyRole;
import io.purgedb.replication.copy.CopyState;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.RollbackWitnesses;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.quorum.QuorumProtocol;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first step of a recovery: a copy takes an incarnation above any that its peers know. Its
 * anti-entropy rounds then make each peer record that incarnation before the peer takes a snapshot.
 *
 * <p>The peers' answers also show whether the copy or a peer lost saved state. If both did, a saved
 * change may be on no disk, so the copy takes no incarnation and keeps asking.
 *
 * <p>Copies that recover together may have been rolled back together, with their metadata caches.
 * They wait for the latest metadata and their {@link RollbackWitnesses}, which would prove that. So
 * does a copy with a lost peer, which may have been the only one to see its later state.
 */
public final class CopyRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyRecovery.class);

  private final QuorumContext context;
  private final LocalCopies copies;
  private final RollbackWitnesses witnesses;
  private final AntiEntropy antiEntropy;
  private final Consumer<ShardCopy> recreateCopy;
  private final Set<ShardCopy> askingCopies = new HashSet<>();

  public CopyRecovery(
      QuorumContext context,
      LocalCopies copies,
      RollbackWitnesses witnesses,
      AntiEntropy antiEntropy,
      Consumer<ShardCopy> recreateCopy,
      long periodNanos) {
    this.recreateCopy = recreateCopy;
    this.context = context;
    this.copies = copies;
    this.witnesses = witnesses;
    this.antiEntropy = antiEntropy;
    context.loop().scheduleRepeatedly(periodNanos, this::requestIncarnations);
  }

  /**
   * Lets the copies that now wait for {@code nodeId} continue without it. One that lost state
   * itself then waits for {@link #acceptLosses}.
   *
   * @return the number of copies that stopped waiting
   */
  public int declareLost(int nodeId) {
    int releasedCount = 0;
    for (ShardCopy copy : copies.getCopies()) {
      releasedCount += releaseLinks(copy, List.of(nodeId));
    }
    return releasedCount;
  }

  /** Lets the copies of {@code shards} that lost state recover from what remains; counts them. */
  public int acceptLosses(Set<ShardId> shards) {
    List<ShardCopy> damaged =
        copies.getCopies().stream()
            .filter(copy -> copy.requiresIntactPeers() && shards.contains(copy.getShard()))
            .toList();
    damaged.forEach(copy -> copy.lossGuard.acceptLoss());
    requestIncarnations();
    return damaged.size();
  }

  public void requestIncarnations() {
    List<Integer> lostNodeIds = copies.getLostNodeIds();
    for (ShardCopy copy : copies.activity.listBusyCopies()) {
      // A remaining peer confirms the placement. Without one, the metadata may be from an old disk,
      // and the successors of the lost nodes may hold saved changes.
      if (!lostNodeIds.isEmpty()
          && (copies.hasReachedHorizon()
              || copy.links.stream().anyMatch(link -> !lostNodeIds.contains(link.getNodeId())))) {
        releaseLinks(copy, lostNodeIds);
      }
      if (copy.needsIncarnation() && askingCopies.add(copy)) {
        requestIncarnation(copy);
      }
    }
    copies.markStoreIfComplete();
  }

  private static int releaseLinks(ShardCopy copy, List<Integer> nodeIds) {
    copy.links.stream()
        .filter(link -> nodeIds.contains(link.getNodeId()))
        .forEach(copy::cancelRelay);
    if (copy.role.getPulledLinks().stream()
        .anyMatch(link -> copy.role.awaitsHandover(link) && nodeIds.contains(link.getNodeId()))) {
      copy.recordLoss();
    }
    if (copy.requiresIntactPeers()
        && copy.links.stream()
            .anyMatch(link -> link.isSyncRequired() && nodeIds.contains(link.getNodeId()))) {
      copy.requireIncarnation();
    }
    if (copy.links.stream().allMatch(link -> nodeIds.contains(link.getNodeId()))) {
      copy.reseed.discardExpiryNotice();
    }
    int releasedCount = 0;
    for (PeerLink link : copy.role.getPulledLinks()) {
      if (nodeIds.contains(link.getNodeId()) && link.isSyncRequired()) {
        copy.releaseLink(link);
        releasedCount++;
      }
    }
    return releasedCount;
  }

  private void requestIncarnation(ShardCopy copy) {
    SyncProtocol.IncarnationRequest request =
        new SyncProtocol.IncarnationRequest(
            copy.getShard(), copy.getCopyIndex(), copy.role.getGeneration());
    List<CompletableFuture<SyncProtocol.IncarnationResponse>> responses = new ArrayList<>();
    for (PeerLink link : copy.links) {
      if (link.isSyncRequired()) {
        responses.add(
            context
                .rpc()
                .call(
                    link.getNodeId(),
                    SyncProtocol.GET_INCARNATION,
                    request,
                    QuorumProtocol.TIMEOUT_NANOS));
      }
    }
    checkUnstartedHandover(
        copy,
        request,
        hasNeverVoted ->
            context.handleOutcome(
                Futures.collectAll(responses),
                _ -> handleResponses(copy, request.generation(), responses, hasNeverVoted),
                _ -> handleResponses(copy, request.generation(), responses, hasNeverVoted)));
  }

  /**
   * Tells {@code onResult} whether the source of a move proves that {@code copy} lost no saved
   * change.
   */
  private void checkUnstartedHandover(
      ShardCopy copy, SyncProtocol.IncarnationRequest request, Consumer<Boolean> onResult) {
    PeerLink source =
        copy.role.getPulledLinks().stream()
            .filter(copy.role::awaitsHandover)
            .findFirst()
            .orElse(null);
    if (source == null
        || !copy.lossGuard.hasLostState()
        || !context.rpc().isResponsive(source.getNodeId())) {
      onResult.accept(false);
      return;
    }

    context.handleOutcome(
        context
            .rpc()
            .call(
                source.getNodeId(),
                SyncProtocol.CHECK_UNSTARTED_HANDOVER,
                request,
                QuorumProtocol.TIMEOUT_NANOS),
        onResult,
        _ -> onResult.accept(false));
  }

  /** One peer's evidence of a loss is recorded even if the call to the other failed. */
  private void handleResponses(
      ShardCopy copy,
      int generation,
      List<CompletableFuture<SyncProtocol.IncarnationResponse>> calls,
      boolean hasNeverVoted) {
    askingCopies.remove(copy);
    if (!copy.needsIncarnation() || copy.role.getGeneration() != generation) {
      return;
    }
    List<SyncProtocol.IncarnationResponse> responses =
        calls.stream()
            .filter(call -> call.state() == Future.State.SUCCESS)
            .map(CompletableFuture::resultNow)
            .toList();
    boolean wasRefusing = copy.hasUnacceptedLoss();
    responses.forEach(response -> copy.checkObservedProgress(response.observed()));
    // A source that was declared lost meanwhile passes that loss on.
    if (hasNeverVoted && copy.role.getPulledLinks().stream().anyMatch(copy.role::awaitsHandover)) {
      copy.lossGuard.recordRecovery();
    }
    boolean hasLostPeer =
        copy.links.stream().anyMatch(link -> !link.isSyncRequired())
            || responses.stream().anyMatch(SyncProtocol.IncarnationResponse::hasLostState)
            || calls.stream()
                .anyMatch(
                    call ->
                        call.state() == Future.State.FAILED
                            && Refusals.isUnreadable(call.exceptionNow()));
    boolean arePeersActive =
        responses.stream().allMatch(SyncProtocol.IncarnationResponse::isActive);
    // A peer may find its own loss before it takes an incarnation, but not before a handover ends.
    boolean awaitsPeers = copy.requiresIntactPeers() && copy.role.isMember() && !arePeersActive;
    boolean awaitsHorizon =
        copy.role.getKind() == CopyRole.Kind.HOLDER
            && (!arePeersActive || hasLostPeer)
            && !(copies.hasReachedHorizon() && witnesses.hasCheckedCopy(copy));
    copy.enterState(new CopyState.AwaitingIncarnation(hasLostPeer, awaitsHorizon));
    boolean awaitsMetadata =
        copy.role.getKind() == CopyRole.Kind.HOLDER
            && responses.stream()
                .anyMatch(response -> copies.mayLackRollbackProof(response.metadataVersion()));
    if (copy.hasUnacceptedLoss()) {
      if (!wasRefusing) {
        LOGGER.error("The copy of shard {} {}", copy.getShard(), CopyStatus.LOSS_REASON);
      }
    } else if (responses.size() == calls.size()
        && !awaitsPeers
        && !awaitsHorizon
        && !awaitsMetadata) {
      startIncarnation(
          copy,
          responses.stream()
              .mapToInt(response -> response.observed().incarnation())
              .max()
              .orElse(0));
      if (askingCopies.isEmpty()) {
        copy.store.awaitSync().thenRunAsync(antiEntropy::requestRounds, context.loop());
      }
    }
  }

  private void startIncarnation(ShardCopy copy, int highestKnown) {
    copies.recordHeldDatabases(copy.getShard().databaseId());
    int highest = Math.max(highestKnown, copy.getHighestOwnIncarnation());
    int provisional = copy.role.provisionalIncarnation;
    if (provisional != 0 && highestKnown >= provisional) {
      // Another disk may have issued the sequences that the pre-copied documents have.
      recreateCopy.accept(copy);
    } else if (copy.role.getKind() == CopyRole.Kind.INCOMING) {
      int number = highest + CopyRole.PROVISIONAL_INCARNATION_GAP;
      copy.role.setProvisionalIncarnation(provisional != 0 ? provisional : number);
      copy.startIncarnation(number);
    } else {
      copy.role.setProvisionalIncarnation(0);
      copy.startIncarnation(highest + 1);
    }
  }
}
