package io.purgedb.replication.sync;

import io.purgedb.replication.copy.CopyState;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.runtime.EventLoop;
import java.util.function.Consumer;

/** Takes a recovery from {@link CopyState.PullingPurges} to {@link CopyState.PullingDocuments}. */
final class RecoveryPhases {
  private final EventLoop loop;
  private final CopyWriter writer;
  private final Consumer<PeerLink> requestRound;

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
    if (!copy.isRecovering() || !copy.links.contains(link)) {
      return true;
    }
    if (copy.getState() instanceof CopyState.PullingPurges(int previousMask)) {
      int mask = previousMask | (1 << link.peerIndex);
      copy.enterState(new CopyState.PullingPurges(mask));
      if (copy.links.stream()
          .allMatch(each -> !each.isSyncRequired() || (mask & (1 << each.peerIndex)) != 0)) {
        testLeaves(copy);
      }
    }
    return copy.getState() instanceof CopyState.PullingDocuments;
  }

  private void testLeaves(ShardCopy copy) {
    CopyState previous = copy.getState();
    CopyState testing =
        new CopyState.TestingLeaves(copy.getIncarnation().number(), copy.role.getGeneration());
    copy.enterState(testing);
    LeafRecheck.testUnpulledChanges(loop, writer, copy)
        .whenComplete(
            (_, failure) -> {
              if (copy.getState().equals(testing)) {
                copy.enterState(failure == null ? new CopyState.PullingDocuments() : previous);
                copy.links.stream()
                    .filter(link -> failure == null && !link.rounds.isInFlight())
                    .forEach(requestRound);
              }
            });
  }
}
