package io.purgedb.replication.sync;

import io.purgedb.replication.copy.CopyRole;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.runtime.EventLoop;
import java.util.BitSet;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Consumer;

/**
 * Orders the rounds of a recovery: the purge logs of both peers, then a {@link LeafRecheck}, then
 * their documents. A lost disk may have prepared a rule. Without this order its successor could
 * hold or confirm an unsaved match of the third copy, and the two would form a quorum for it.
 */
final class RecoveryPhases {
  private enum Phase {
    PULLING_PURGES,
    TESTING_LEAVES,
    PULLING_DOCUMENTS
  }

  /** The recovery of one incarnation in one placement. A restart repeats it. */
  private static final class Progress {
    final int incarnation;
    final int generation;
    final BitSet pulledPeerIndexes = new BitSet();
    Phase phase = Phase.PULLING_PURGES;

    Progress(ShardCopy copy) {
      incarnation = copy.getIncarnation().number();
      generation = copy.role.getGeneration();
    }
  }

  private final EventLoop loop;
  private final CopyWriter writer;
  private final Consumer<PeerLink> requestRound;
  private final Map<ShardCopy, Progress> progressByCopy = new WeakHashMap<>();

  RecoveryPhases(EventLoop loop, CopyWriter writer, Consumer<PeerLink> requestRound) {
    this.loop = loop;
    this.writer = writer;
    this.requestRound = requestRound;
  }

  /**
   * Records that the copy has applied the whole purge log of {@code link}, and returns whether it
   * may go on to that peer's changes. If not, a round is requested once it may.
   */
  boolean finishPurgeLog(PeerLink link) {
    ShardCopy copy = link.copy;
    if (!copy.isRecovering()
        || copy.role.getKind() != CopyRole.Kind.HOLDER
        || !copy.links.contains(link)) {
      return true;
    }
    Progress progress = getProgress(copy);
    progress.pulledPeerIndexes.set(link.peerIndex);
    if (progress.phase == Phase.PULLING_PURGES
        && copy.links.stream()
            .allMatch(
                each -> !each.isSyncRequired || progress.pulledPeerIndexes.get(each.peerIndex))) {
      testLeaves(copy, progress);
    }
    return progress.phase == Phase.PULLING_DOCUMENTS;
  }

  private void testLeaves(ShardCopy copy, Progress progress) {
    progress.phase = Phase.TESTING_LEAVES;
    LeafRecheck.testUnpulledChanges(loop, writer, copy)
        .whenComplete(
            (_, failure) -> {
              boolean isComplete = failure == null;
              progress.phase = isComplete ? Phase.PULLING_DOCUMENTS : Phase.PULLING_PURGES;
              copy.links.stream()
                  .filter(link -> isComplete && !link.isRoundInFlight)
                  .forEach(requestRound);
            });
  }

  private Progress getProgress(ShardCopy copy) {
    Progress progress = progressByCopy.get(copy);
    if (progress == null
        || progress.incarnation != copy.getIncarnation().number()
        || progress.generation != copy.role.getGeneration()) {
      progress = new Progress(copy);
      progressByCopy.put(copy, progress);
    }
    return progress;
  }
}
