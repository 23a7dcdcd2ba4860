package io.purgedb.replication.sync;

import io.purgedb.replication.copy.CopyRole;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.LossGuard;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.quorum.QuorumProtocol;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The first step of a recovery: a copy takes an incarnation above any that its peers know. Its
 * anti-entropy rounds then make each peer record that incarnation before the peer takes a snapshot.
 */
public final class Recovery {
  private final QuorumContext context;
  private final LocalCopies copies;
  private final AntiEntropy antiEntropy;
  private final Consumer<ShardCopy> recreateCopy;
  private final Set<ShardCopy> askingCopies = new HashSet<>();

  public Recovery(
      QuorumContext context,
      LocalCopies copies,
      AntiEntropy antiEntropy,
      Consumer<ShardCopy> recreateCopy,
      long periodNanos) {
    this.recreateCopy = recreateCopy;
    this.context = context;
    this.copies = copies;
    this.antiEntropy = antiEntropy;
    context.loop().scheduleRepeatedly(periodNanos, this::requestIncarnations);
  }

  /**
   * Lets the copies that now wait for {@code nodeId} continue without it. A saved change that only
   * this node's lost disk and that node held is gone.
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

  /** Returns the copies without peers that lost records to service, and counts them. */
  public int acceptLosses() {
    List<ShardCopy> damaged =
        copies.getCopies().stream().filter(ShardCopy::hasUnacceptedLoss).toList();
    damaged.forEach(copy -> LossGuard.acceptLoss(copy.store));
    requestIncarnations();
    return damaged.size();
  }

  public void requestIncarnations() {
    List<Integer> lostNodeIds = copies.getLostNodeIds();
    for (ShardCopy copy : copies.getCopies()) {
      // A remaining peer confirms the placement. Without one, the metadata may be from an old disk,
      // and the successors of the lost nodes may hold saved changes.
      if (!lostNodeIds.isEmpty()
          && (copies.hasReachedHorizon()
              || copy.links.stream().anyMatch(link -> !lostNodeIds.contains(link.nodeId)))) {
        releaseLinks(copy, lostNodeIds);
      }
      if (copy.needsIncarnation() && !copy.hasUnacceptedLoss() && askingCopies.add(copy)) {
        requestIncarnation(copy);
      }
    }
  }

  private static int releaseLinks(ShardCopy copy, List<Integer> nodeIds) {
    int releasedCount = 0;
    for (PeerLink link : copy.role.getPulledLinks()) {
      if (nodeIds.contains(link.nodeId) && link.isSyncRequired) {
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
    List<CompletableFuture<Integer>> responses = new ArrayList<>();
    for (PeerLink link : copy.links) {
      if (link.isSyncRequired) {
        responses.add(
            context
                .rpc()
                .call(
                    link.nodeId,
                    SyncProtocol.GET_INCARNATION,
                    request,
                    QuorumProtocol.TIMEOUT_NANOS));
      }
    }
    context.handleOutcome(
        Futures.collectAll(responses),
        knownNumbers -> {
          askingCopies.remove(copy);
          if (copy.needsIncarnation()
              && !copy.hasUnacceptedLoss()
              && copy.role.getGeneration() == request.generation()) {
            startIncarnation(copy, knownNumbers.stream().reduce(0, Math::max));
            if (askingCopies.isEmpty()) {
              antiEntropy.requestRounds();
            }
          }
        },
        _ -> askingCopies.remove(copy));
  }

  private void startIncarnation(ShardCopy copy, int highestKnown) {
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
