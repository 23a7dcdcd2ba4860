package io.purgedb.cluster.raft;

import static io.purgedb.cluster.raft.RaftCodec.FACTORY;

import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.report.RaftNodeReport;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import io.purgedb.runtime.EventLoop;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds a MicroRaft node that takes its thread, time and randomness from an event loop. */
final class RaftNodeFactory {
  static final int SNAPSHOT_INTERVAL_ENTRY_COUNT = 64;

  private static final Logger LOGGER = LoggerFactory.getLogger(RaftNodeFactory.class);

  /**
   * Widens MicroRaft's random share of the election timeout from 100 ms to 2 s: the first of the
   * voters still times out early, and some elections outlast a slow disk's sync.
   */
  private static final int ELECTION_JITTER_FACTOR = 20;

  private static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setLeaderElectionTimeoutMillis(150)
          .setLeaderHeartbeatPeriodSecs(1)
          .setLeaderHeartbeatTimeoutSecs(3)
          .setCommitCountToTakeSnapshot(SNAPSHOT_INTERVAL_ENTRY_COUNT)
          .setAppendEntriesRequestBatchSize(64)
          // Far above RaftVoter's limit, because a new leader with a full log can never commit.
          .setMaxPendingLogEntryCount(4096)
          .setTransferSnapshotsFromFollowersEnabled(false)
          .setRaftNodeReportPublishPeriodSecs(3600)
          .build();

  private record LoopExecutor(EventLoop loop, VoterStore store) implements RaftNodeExecutor {
    /** Runs {@code task} at once. MicroRaft calls this only from its public methods. */
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void submit(Runnable task) {
      loop.execute(task);
    }

    /** Starts the timer when a blocking flush would have returned. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
      store.runWhenDurable(() -> loop.schedule(unit.toNanos(delay), task));
    }
  }

  /** Stops the node if {@code state} throws, which MicroRaft would only log. */
  private static final class StateAdapter implements StateMachine {
    private final EventLoop loop;
    private final ReplicatedState state;

    StateAdapter(EventLoop loop, ReplicatedState state) {
      this.loop = loop;
      this.state = state;
    }

    @Override
    public Object runOperation(long commitIndex, Object operation) {

      runOrHalt(() -> state.apply((byte[]) operation));
      return commitIndex;
    }

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
      runOrHalt(() -> chunkConsumer.accept(state.createSnapshot()));
    }

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {

      runOrHalt(() -> state.installSnapshot((byte[]) chunks.getFirst()));
    }

    @Override
    public Object getNewTermOperation() {
      return state.createNewTermOperation();
    }

    private void runOrHalt(Runnable task) {
      try {
        task.run();
      } catch (RuntimeException exception) {
        loop.halt(exception);
        throw exception;
      }
    }
  }

  private RaftNodeFactory() {}

  static RaftNodeImpl createNode(
      EventLoop loop, int nodeId, VoterStore store, Transport transport, ReplicatedState state) {
    return (RaftNodeImpl)
        RaftNode.newBuilder()
            .setGroupId(RaftCodec.GROUP_ID)
            .setRestoredState(createRestoredState(nodeId, store.getImage()))
            .setConfig(CONFIG)
            .setExecutor(new LoopExecutor(loop, store))
            .setTransport(transport)
            .setStateMachine(new StateAdapter(loop, state))
            .setStore(store)
            .setRaftNodeReportListener(RaftNodeFactory::logLeadership)
            .setClock(createMonotonicClock(loop))
            .setRandom(createJitterSource(loop))
            .build();
  }

  private static void logLeadership(RaftNodeReport report) {
    if (report.getReason() == RaftNodeReport.RaftNodeReportReason.ROLE_CHANGE
        && report.getRole() == RaftRole.LEADER) {
      LOGGER.info("Leading the metadata group in term {}", report.getTerm().getTerm());
    }
  }

  private static RestoredRaftState createRestoredState(int nodeId, RaftImage image) {
    return new RestoredRaftState(
        FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new VoterEndpoint(nodeId))
            .setVoting(true)
            .build(),
        image.initialMembers(),
        FACTORY
            .createRaftTermPersistentStateBuilder()
            .setTerm(image.term())
            .setVotedFor(image.votedFor())
            .build(),
        createSnapshotEntry(image.snapshot()),
        image.entries());
  }

  private static @Nullable SnapshotEntry createSnapshotEntry(@Nullable SnapshotChunk chunk) {
    if (chunk == null) {
      return null;
    }
    return FACTORY
        .createSnapshotEntryBuilder()
        .setIndex(chunk.getIndex())
        .setTerm(chunk.getTerm())
        .setSnapshotChunks(List.of(chunk))
        .setGroupMembersView(chunk.getGroupMembersView())
        .build();
  }

  /** Returns a clock that starts far above 0, the time that MicroRaft uses for "never". */
  private static Clock createMonotonicClock(EventLoop loop) {
    long originNanos = loop.getNanos() - TimeUnit.DAYS.toNanos(1);
    InstantSource source = () -> Instant.EPOCH.plusNanos(loop.getNanos() - originNanos);
    return source.withZone(ZoneOffset.UTC);
  }

  private static Random createJitterSource(EventLoop loop) {
    return new Random(0) {
      @Override
      public int nextInt(int bound) {
        return loop.getRandom().nextInt(bound * ELECTION_JITTER_FACTOR);
      }
    };
  }
}
