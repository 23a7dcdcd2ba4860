package io.purgedb.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.cluster.MetadataCommand.BeginRestore;
import io.purgedb.cluster.MetadataCommand.CreateDatabase;
import io.purgedb.cluster.MetadataCommand.DeleteDatabase;
import io.purgedb.cluster.MetadataCommand.FinishRestore;
import io.purgedb.cluster.MetadataCommand.SetIndexes;
import io.purgedb.cluster.migration.LegacyMetadataFormat;
import io.purgedb.cluster.raft.RaftLog;
import io.purgedb.cluster.raft.ReplicatedState;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Encoding;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * The state that the voters replicate: the metadata, and the outcomes of the latest proposals.
 *
 * <p>An operation is a type byte and its body. A snapshot is the metadata followed by a list of
 * proposal ids (8 bytes) with their outcomes, oldest first.
 */
final class MetadataStateMachine implements ReplicatedState {
  static final int MAX_OUTCOME_COUNT = 1024;

  private static final int NO_OPERATION = 0;
  private static final int INITIALIZE = 1;

  /** The body is the id of the leader's timeline (8 bytes) and a proposal. */
  private static final int PROPOSE = 5;

  private static final Outcome UNKNOWN_OUTCOME =
      Outcome.createFailure(
          DatabaseException.createUnavailable("The outcome of the metadata change is unknown."));

  private final ClusterMetadata initialState;
  private final LongSupplier timelineIds;
  private final Runnable onChange;

  /** One entry for each of the latest versions, because a failed proposal takes a version too. */
  private final SequencedMap<Long, Outcome> outcomes = new LinkedHashMap<>();

  private ClusterMetadata state;
  private boolean needsSnapshot;

  /** The timeline of the last term in which this node became the leader. */
  private long leaderTimelineId;

  /**
   * Creates the state machine at version 0.
   *
   * @param initialState the state that this node proposes if it is the first leader: version 1, or
   *     the version that ended the previous voter epoch
   * @param timelineIds returns random values
   */
  MetadataStateMachine(ClusterMetadata initialState, LongSupplier timelineIds, Runnable onChange) {
    this.initialState = initialState;
    this.timelineIds = timelineIds;
    this.onChange = onChange;
    this.state = MetadataRules.createEmpty(0, "", initialState.nodes().values());
  }

  /** Returns the state that {@code log} leads to if all of it commits. */
  static ClusterMetadata replayLog(ClusterMetadata initialState, RaftLog log) {
    MetadataStateMachine replay = new MetadataStateMachine(initialState, () -> 0, () -> {});
    byte[] snapshot = log.snapshot();
    if (snapshot != null) {
      replay.installSnapshot(snapshot);
    }
    log.operations().forEach(replay::apply);
    return replay.state;
  }

  /** Only this node may append the result, and only in its current term. */
  byte[] encodeOperation(MetadataProposal proposal) {
    ByteBuf buffer = Unpooled.buffer().writeByte(PROPOSE).writeLong(leaderTimelineId);
    MetadataProposal.write(buffer, proposal);
    return ByteBufUtil.getBytes(buffer);
  }

  ClusterMetadata getState() {
    return state;
  }

  /** Returns whether another group has taken over, so that {@link #getState} may be outdated. */
  boolean hasEpochEnded() {
    return state.voterEpoch() > initialState.voterEpoch();
  }

  /** Returns the outcome of a proposal that has been committed. */
  Outcome getOutcome(long proposalId) {
    return outcomes.getOrDefault(proposalId, UNKNOWN_OUTCOME);
  }

  @Override
  public void apply(byte[] operation) {
    ByteBuf buffer = Unpooled.wrappedBuffer(operation);
    int type = buffer.readByte();
    switch (type) {
      case NO_OPERATION -> {}
      case INITIALIZE -> state = state.version() == 0 ? MetadataCodec.readState(buffer) : state;
      case PROPOSE -> applyInTimeline(buffer.readLong(), MetadataProposal.read(buffer));
      case LegacyMetadataFormat.PROPOSE_UNTIL_0_3_0 ->
          applyProposal(MetadataProposal.read(buffer), true);
      case LegacyMetadataFormat.PROPOSE_0_4_0 ->
          applyProposal(MetadataProposal.read(buffer), false);
      case LegacyMetadataFormat.REPLACE_STATE -> {
        state = MetadataCodec.readState(buffer);
        outcomes.clear();
      }
      default -> throw new IllegalArgumentException("unknown metadata operation type " + type);
    }
    onChange.run();
  }

  @Override
  public byte[] createSnapshot() {
    needsSnapshot = false;
    ByteBuf buffer = Unpooled.buffer();
    MetadataCodec.writeState(buffer, state);
    Encoding.writeList(
        buffer,
        outcomes.entrySet(),
        (_, entry) -> Outcome.write(buffer.writeLong(entry.getKey()), entry.getValue()));
    return ByteBufUtil.getBytes(buffer);
  }

  @Override
  public void installSnapshot(byte[] snapshot) {
    ByteBuf buffer = Unpooled.wrappedBuffer(snapshot);
    needsSnapshot = false;
    state = MetadataCodec.readState(buffer);
    outcomes.clear();
    for (int count = Encoding.readVarInt(buffer); count > 0; count--) {
      outcomes.put(buffer.readLong(), Outcome.read(buffer));
    }
    onChange.run();
  }

  @Override
  public boolean needsSnapshot() {
    return needsSnapshot;
  }

  @Override
  public byte[] createNoOperation() {
    return new byte[] {NO_OPERATION};
  }

  @Override
  public byte[] createNewTermOperation() {
    leaderTimelineId = timelineIds.getAsLong();
    if (state.version() > 0) {
      return createNoOperation();
    }
    ByteBuf buffer = Unpooled.buffer();
    MetadataCodec.writeState(buffer.writeByte(INITIALIZE), initialState);
    return ByteBufUtil.getBytes(buffer);
  }

  private void applyInTimeline(long timelineId, MetadataProposal proposal) {
    MetadataHistory base = state.getHistory();
    applyProposal(proposal, false);
    if (state.version() > base.version() && timelineId != base.getStateId().timelineId()) {
      state =
          state.withHistory(
              base.appendTimeline(
                  new MetadataHistory.Timeline(
                      timelineId, base.version(), state.version(), List.of())));
    }
  }

  private void applyProposal(MetadataProposal proposal, boolean isLegacy) {
    boolean mayBeForgotten = proposal.baseVersion() < state.version() - outcomes.size();
    if (hasEpochEnded() || mayBeForgotten || outcomes.containsKey(proposal.id())) {
      // A late attempt may hold the hash key of a database that has since been deleted, or the id
      // of a purged design document.
      needsSnapshot |=
          proposal.command() instanceof CreateDatabase
              || proposal.command() instanceof BeginRestore
              || proposal.command() instanceof MetadataCommand.CreateStandby
              || dropsData(proposal.command());
      return;
    }
    try {
      state =
          isLegacy
              ? MetadataRules.applyLegacy(state, proposal.command(), proposal.hashKey())
              : MetadataRules.apply(state, proposal.command(), proposal.hashKey());
      outcomes.put(proposal.id(), Outcome.SUCCESS);
    } catch (DatabaseException exception) {
      state = MetadataRules.incrementVersion(state);
      outcomes.put(proposal.id(), Outcome.createFailure(exception));
    }
    // A failed command names the dropped data too.
    needsSnapshot |= dropsData(proposal.command());
    if (outcomes.size() > MAX_OUTCOME_COUNT) {
      outcomes.pollFirstEntry();
    }
  }

  private static boolean dropsData(MetadataCommand command) {
    return switch (command) {
      case MetadataCommand.Conditional conditional -> dropsData(conditional.command());
      case MetadataCommand.ChangeLink change -> change.setting() != null;
      case DeleteDatabase _, MetadataCommand.FinishDeletion _, FinishRestore _, SetIndexes _ ->
          true;
      case MetadataCommand.SetDatabaseProperty set ->
          LegalHoldRules.changesHold(set) && set.value() == null;
      default -> false;
    };
  }
}
