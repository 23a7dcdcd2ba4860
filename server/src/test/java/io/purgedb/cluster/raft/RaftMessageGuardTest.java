package io.purgedb.cluster.raft;

import static io.purgedb.cluster.raft.RaftCodec.FACTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import io.purgedb.runtime.EventLoop;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scripts the messages of node 1 to a MicroRaft node 0, one test for each corrected defect. */
final class RaftMessageGuardTest {
  private static final RaftEndpoint PEER = new VoterEndpoint(1);
  private static final RaftImage EMPTY_IMAGE = RaftImage.createEmpty(List.of(0, 1, 2));

  private final Scheduler scheduler = new Scheduler(1);
  private final RaftMessageGuard guard = new RaftMessageGuard();
  private final List<RaftMessage> sentMessages = new ArrayList<>();
  private VoterStore store;
  private RaftNodeImpl node;

  @Test
  void responseFromEarlierTermCommitsNothing() throws IOException {
    startNode(EMPTY_IMAGE.withTerm(4, null));
    node.toCandidate(false);
    guard.deliver(
        node,
        FACTORY
            .createVoteResponseBuilder()
            .setGroupId(RaftCodec.GROUP_ID)
            .setSender(PEER)
            .setTerm(5)
            .setGranted(true)
            .build());
    scheduler.runFor(Duration.ofMillis(50));

    guard.deliver(node, createSuccessResponse(3, 1));
    assertThat(node.state().commitIndex()).isZero();

    guard.deliver(node, createSuccessResponse(5, 1));
    assertThat(node.state().commitIndex()).isEqualTo(1);
  }

  @Test
  void restartedFollowerCampaignsAfterLeaderOfItsTermFails() throws IOException {
    startNode(EMPTY_IMAGE.withTerm(4, null));
    guard.deliver(node, createAppendRequest(4, 0, 0, createEntry(1, 4)));
    sentMessages.clear();

    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(sentMessages).hasAtLeastOneElementOfType(PreVoteRequest.class);
  }

  @Test
  void followerReplacesConflictingEntriesDirectlyAfterItsSnapshot() throws IOException {
    startNode(
        EMPTY_IMAGE
            .withTerm(4, null)
            .withLog(
                FACTORY
                    .createSnapshotChunkBuilder()
                    .setIndex(64)
                    .setTerm(2)
                    .setOperation(new byte[0])
                    .setSnapshotChunkCount(1)
                    .setGroupMembersView(EMPTY_IMAGE.initialMembers())
                    .build(),
                List.of(createEntry(65, 2), createEntry(66, 3), createEntry(67, 3))));

    guard.deliver(node, createAppendRequest(4, 64, 2));
    assertAcknowledged(64);
    assertThat(node.state().commitIndex()).isEqualTo(64);

    guard.deliver(node, createAppendRequest(4, 64, 2, createEntry(65, 2), createEntry(66, 4)));
    assertAcknowledged(66);
    assertThat(store.getImage().entries()).extracting(LogEntry::getTerm).containsExactly(2, 4);
  }

  @Test
  void requestThatEndsBelowCommitIndexDoesNotLowerIt() throws IOException {
    startNode(EMPTY_IMAGE.withTerm(4, null));
    guard.deliver(node, createAppendRequest(4, 0, 0, createEntry(1, 4), createEntry(2, 4)));

    guard.deliver(node, createAppendRequest(4, 1, 4));

    assertAcknowledged(1);
    assertThat(node.state().commitIndex()).isEqualTo(2);
  }

  @Test
  void snapshotDiscardsEntriesThatFollowAConflictingEntry() throws IOException {
    startNode(
        EMPTY_IMAGE
            .withTerm(4, null)
            .withLog(null, List.of(createEntry(1, 2), createEntry(2, 2), createEntry(3, 2))));

    guard.deliver(
        node,
        FACTORY
            .createInstallSnapshotRequestBuilder()
            .setGroupId(RaftCodec.GROUP_ID)
            .setSender(PEER)
            .setTerm(4)
            .setSenderLeader(true)
            .setSnapshotTerm(4)
            .setSnapshotIndex(2)
            .setTotalSnapshotChunkCount(1)
            .setSnapshotChunk(
                FACTORY
                    .createSnapshotChunkBuilder()
                    .setIndex(2)
                    .setTerm(4)
                    .setOperation(new byte[0])
                    .setSnapshotChunkCount(1)
                    .setGroupMembersView(EMPTY_IMAGE.initialMembers())
                    .build())
            .setSnapshottedMembers(List.of(PEER))
            .setGroupMembersView(EMPTY_IMAGE.initialMembers())
            .build());

    assertThat(node.state().commitIndex()).isEqualTo(2);
    assertThat(node.state().log().lastLogOrSnapshotTerm()).isEqualTo(4);
    assertThat(store.getImage().entries()).isEmpty();
    guard.deliver(node, createAppendRequest(4, 2, 4, createEntry(3, 4)));
    assertAcknowledged(3);
  }

  @Test
  void preCandidateAdoptsHigherTermOfRejection() throws IOException {
    startNode(EMPTY_IMAGE.withTerm(4, null));

    guard.deliver(node, createPreVoteRejection(5));
    assertThat(node.getTerm().getTerm()).as("after a rejection of its log").isEqualTo(4);
    guard.deliver(node, createPreVoteRejection(9));
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(sentMessages.getLast()).isInstanceOf(PreVoteRequest.class);
    assertThat(sentMessages.getLast().getTerm()).isEqualTo(10);
  }

  private static RaftMessage createPreVoteRejection(int term) {
    return FACTORY
        .createPreVoteResponseBuilder()
        .setGroupId(RaftCodec.GROUP_ID)
        .setSender(PEER)
        .setTerm(term)
        .setGranted(false)
        .build();
  }

  private void assertAcknowledged(long expectedIndex) {
    assertThat(sentMessages.getLast())
        .isInstanceOfSatisfying(
            AppendEntriesSuccessResponse.class,
            response -> assertThat(response.getLastLogIndex()).isEqualTo(expectedIndex));
  }

  private void startNode(RaftImage image) throws IOException {
    EventLoop loop = scheduler.createLoop();
    SimulatedFileSystem fileSystem = new SimulatedFileSystem(scheduler.createRandom());
    Path directory = Path.of("/metadata");
    fileSystem.createDirectories(directory);
    store =
        new VoterStore(loop, fileSystem, directory, "raft", image.getVoterIds(), _ -> {}, () -> {});
    store.adoptImage(image, 1);
    Transport transport =
        new Transport() {
          @Override
          public void send(RaftEndpoint target, RaftMessage message) {
            sentMessages.add(guard.correctOutgoing(message));
          }

          @Override
          public boolean isReachable(RaftEndpoint endpoint) {
            return true;
          }
        };
    node = RaftNodeFactory.createNode(loop, 0, store, transport, new EmptyState());
    node.start().join();
  }

  private static LogEntry createEntry(long index, int term) {
    return FACTORY
        .createLogEntryBuilder()
        .setIndex(index)
        .setTerm(term)
        .setOperation(new byte[0])
        .build();
  }

  private static RaftMessage createAppendRequest(
      int term, long previousIndex, int previousTerm, LogEntry... entries) {
    return FACTORY
        .createAppendEntriesRequestBuilder()
        .setGroupId(RaftCodec.GROUP_ID)
        .setSender(PEER)
        .setTerm(term)
        .setPreviousLogIndex(previousIndex)
        .setPreviousLogTerm(previousTerm)
        .setCommitIndex(previousIndex + 10)
        .setLogEntries(List.of(entries))
        .build();
  }

  private static RaftMessage createSuccessResponse(int term, long lastIndex) {
    return FACTORY
        .createAppendEntriesSuccessResponseBuilder()
        .setGroupId(RaftCodec.GROUP_ID)
        .setSender(PEER)
        .setTerm(term)
        .setLastLogIndex(lastIndex)
        .build();
  }

  private static final class EmptyState implements ReplicatedState {
    @Override
    public void apply(byte[] operation) {}

    @Override
    public byte[] createSnapshot() {
      return new byte[0];
    }

    @Override
    public void installSnapshot(byte[] snapshot) {}

    @Override
    public boolean needsSnapshot() {
      return false;
    }

    @Override
    public byte[] createNoOperation() {
      return new byte[0];
    }

    @Override
    public byte[] createNewTermOperation() {
      return new byte[0];
    }
  }
}
