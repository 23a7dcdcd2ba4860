package io.purgedb.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.cluster.MetadataCommand.BeginRestore;
import io.purgedb.cluster.MetadataCommand.CreateDatabase;
import io.purgedb.cluster.MetadataCommand.DeleteDatabase;
import io.purgedb.cluster.MetadataCommand.FinishRestore;
import io.purgedb.cluster.MetadataCommand.SetIndexes;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.cluster.raft.ReplicatedState;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Encoding;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state that the voters replicate: the metadata, and the outcomes of the latest proposals.
 *
 * <p>An operation is a type byte and its body. A snapshot is the metadata followed by a list of
 * proposal ids (8 bytes) with their outcomes, oldest first.
 */
final class MetadataStateMachine implements ReplicatedState {
  static final int MAX_OUTCOME_COUNT = 1024;

  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataStateMachine.class);
  private static final int NO_OPERATION = 0;
  private static final int INITIALIZE = 1;
  private static final int PROPOSE_LEGACY = 2;
  private static final int RESTORE = 3;
  private static final int PROPOSE = 4;
  private static final Outcome UNKNOWN_OUTCOME =
      Outcome.createFailure(
          DatabaseException.createUnavailable("The outcome of the metadata change is unknown."));

  private final ClusterMetadata initialState;
  private final Supplier<ClusterMetadata> cachedState;
  private final Runnable onChange;

  /** One entry for each of the latest versions, because a failed proposal takes a version too. */
  private final SequencedMap<Long, Outcome> outcomes = new LinkedHashMap<>();

  private ClusterMetadata state;
  private boolean needsSnapshot;

  /**
   * Creates the state machine at version 0.
   *
   * @param initialState the state that this node proposes if it is the first leader: version 1, or
   *     the version that ended the previous voter epoch
   * @param cachedState returns the newest committed state that this node has seen
   */
  MetadataStateMachine(
      ClusterMetadata initialState, Supplier<ClusterMetadata> cachedState, Runnable onChange) {
    this.initialState = initialState;
    this.cachedState = cachedState;
    this.onChange = onChange;
    this.state = MetadataRules.createEmpty(0, "", initialState.nodes().values());
  }

  static byte[] encodeOperation(MetadataProposal proposal) {
    ByteBuf buffer = Unpooled.buffer().writeByte(PROPOSE);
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
      case PROPOSE, PROPOSE_LEGACY ->
          applyProposal(MetadataProposal.read(buffer), type == PROPOSE_LEGACY);
      case RESTORE -> {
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
  public byte[] createNewTermOperation(List<byte[]> unappliedOperations) {
    ByteBuf buffer = Unpooled.buffer();
    ClusterMetadata restored = findStateToRestore(unappliedOperations);
    if (restored != null) {
      LOGGER.warn(
          "The metadata log has lost committed changes; restoring them from the cache as version {}",
          restored.version());
      MetadataCodec.writeState(buffer.writeByte(RESTORE), restored);
    } else if (state.version() == 0) {
      MetadataCodec.writeState(buffer.writeByte(INITIALIZE), initialState);
    } else {
      buffer.writeByte(NO_OPERATION);
    }
    return ByteBufUtil.getBytes(buffer);
  }

  @Override
  public long computeVersion(byte @Nullable [] snapshot, List<byte[]> operations) {
    MetadataStateMachine replay = new MetadataStateMachine(initialState, cachedState, () -> {});
    if (snapshot != null) {
      replay.installSnapshot(snapshot);
    }
    operations.forEach(replay::apply);
    return replay.state.version();
  }

  private boolean hasEvidenceOfCommit() {
    return cachedState.get().version() > initialState.voterEpoch();
  }

  /**
   * Returns the cached state under an unused version if the log does not lead to it, and otherwise
   * null. That needs the loss of a majority of the voters' disks. Continuing from the log would
   * reuse versions, which are the ids of databases and indexes.
   */
  private @Nullable ClusterMetadata findStateToRestore(List<byte[]> unappliedOperations) {
    ClusterMetadata cached = cachedState.get();
    if (!hasEvidenceOfCommit()
        || cached.version() <= state.version()
        || cached.voterEpoch() != initialState.voterEpoch()
        || !cached.getVoterIds().equals(initialState.getVoterIds())) {
      return null;
    }
    MetadataStateMachine replay = new MetadataStateMachine(initialState, cachedState, () -> {});
    replay.state = state;
    replay.outcomes.putAll(outcomes);
    for (byte[] operation : unappliedOperations) {
      replay.apply(operation);
      if (replay.state.version() == cached.version() && hasEqualContent(replay.state, cached)) {
        return null;
      }
    }
    if (replay.state.version() > 0 && !replay.state.clusterId().equals(cached.clusterId())) {
      return null;
    }
    return cached.withVersion(Math.max(cached.version(), replay.state.version()) + 1);
  }

  static boolean hasEqualContent(ClusterMetadata first, ClusterMetadata second) {
    return Arrays.equals(
        Codecs.encode(MetadataCodec::writeState, first),
        Codecs.encode(MetadataCodec::writeState, second));
  }

  private void applyProposal(MetadataProposal proposal, boolean isLegacy) {
    boolean mayBeForgotten = proposal.baseVersion() < state.version() - outcomes.size();
    if (hasEpochEnded() || mayBeForgotten || outcomes.containsKey(proposal.id())) {
      // A late attempt may hold the hash key of a database that has since been deleted, or the id
      // of a purged design document.
      needsSnapshot |=
          proposal.command() instanceof CreateDatabase
              || proposal.command() instanceof BeginRestore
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
      case DeleteDatabase _, MetadataCommand.FinishDeletion _, FinishRestore _, SetIndexes _ ->
          true;
      default -> false;
    };
  }
}
