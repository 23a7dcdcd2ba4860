package io.purgedb.cluster;

import io.purgedb.cluster.lifecycle.DatabaseState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A change of the cluster metadata. A command that names a database fails with 404 {@code
 * not_found} if the database does not exist. A value out of range fails with 400.
 */
public sealed interface MetadataCommand {
  /**
   * Creates a database and assigns its copies to nodes. Fails with 412 {@code file_exists} if the
   * name is in use, and with 400 {@code illegal_database_name} if CouchDB does not permit it.
   */
  record CreateDatabase(String name, int shardCount, boolean isPartitioned)
      implements MetadataCommand {
    public CreateDatabase(String name, int shardCount) {
      this(name, shardCount, false);
    }
  }

  /**
   * Creates the staging database of a restore, unless {@code instanceId} has one; see {@link
   * RestoreRules}.
   */
  record BeginRestore(
      String name,
      int shardCount,
      byte[] hashKey,
      int revsLimit,
      Map<String, String> properties,
      boolean replacesDatabase,
      String instanceId,
      DatabaseState initialState)
      implements MetadataCommand {}

  /** Fails with status 409 unless {@link DatabaseState#canChangeTo} permits {@code state}. */
  record SetDatabaseState(long databaseId, DatabaseState state) implements MetadataCommand {}

  /** Creates the standby of the link {@code linkId}, unless it exists; see {@link LinkRules}. */
  record CreateStandby(String linkId, String name, int shardCount, byte[] hashKey)
      implements MetadataCommand {}

  /**
   * Stores {@code state}, and applies {@code setting} to the same database. Fails with status 503
   * unless {@code expectedVersion} is the version of its current state.
   */
  record ChangeLink(
      long databaseId, long expectedVersion, DatabaseState state, @Nullable MetadataCommand setting)
      implements MetadataCommand {
    public ChangeLink(
        DatabaseInfo observed, DatabaseState state, @Nullable MetadataCommand setting) {
      this(observed.id(), observed.lifecycle().stateVersion(), state, setting);
    }
  }

  /** Changes nothing. It completes once no node serves the database from older metadata. */
  record RevokeLeases(long databaseId) implements MetadataCommand {}

  /** Gives a staging database its target name, and drops the database that had it. */
  record FinishRestore(long databaseId) implements MetadataCommand {}

  /** Takes a database out of service; see {@link DeletionRules}. Repeating it changes nothing. */
  record BeginDeletion(String name) implements MetadataCommand {}

  /** Creates the retained registry of a database that is being deleted, unless it exists. */
  record RetainRegistry(long databaseId) implements MetadataCommand {}

  /** Drops a database that is being deleted, once its purges are in its retained registry. */
  record FinishDeletion(long databaseId) implements MetadataCommand {}

  /**
   * Makes erasure orders wait for the files of a database once it is dropped. Submit it before
   * that.
   */
  record TrackDatabase(long databaseId) implements MetadataCommand {}

  /**
   * Registers a purge consumer if {@code isRegistered}, or else removes the registration with
   * {@code token}, if it remains. Fails with status 412 if {@code name} is in use.
   */
  record SetConsumer(long databaseId, String name, long token, boolean isRegistered)
      implements MetadataCommand {
    /** With a consumer's name: the database property that holds its token. */
    public static final String PROPERTY_PREFIX = "purge_consumer/";
  }

  /**
   * Applies {@code command} only to the database or setting that its submitter saw, and otherwise
   * fails with 503. See {@link Preconditions}.
   *
   * @param expectedVersion the id of the database to delete, or the version that last wrote the
   *     setting; 0 if there is none. For a removal of lost nodes, the number of lost quorums that
   *     it completes
   */
  record Conditional(long expectedVersion, MetadataCommand command) implements MetadataCommand {
    /** Matches every version. The write still invalidates the commands submitted before it. */
    public static final long ANY_VERSION = -1;
  }

  /**
   * Drops a database at once, with its purge registry. Submit {@link BeginDeletion} first if it
   * serves, or a split can leave it serving beside a successor.
   */
  record DeleteDatabase(String name) implements MetadataCommand {}

  /** Sets {@link DatabaseInfo#revsLimit}. */
  record SetRevsLimit(long databaseId, int revsLimit) implements MetadataCommand {}

  /** Sets an entry of {@link DatabaseInfo#properties}, or removes it if {@code value} is null. */
  record SetDatabaseProperty(long databaseId, String name, @Nullable String value)
      implements MetadataCommand {}

  /**
   * Sets an entry of {@link ClusterMetadata#properties}, or removes it if {@code value} is null.
   * Fails with 409 {@code conflict} unless the entry equals {@code expectedValue} (null: absent).
   */
  record SetClusterProperty(String name, @Nullable String expectedValue, @Nullable String value)
      implements MetadataCommand {}

  /**
   * Replaces the index definitions of one design document. An unchanged definition keeps its id and
   * any other gets a new one; the ids and design document ids in {@code indexes} are ignored.
   *
   * @param readVersion the {@link ClusterMetadata#version} that the caller saw before it read the
   *     design document. The command fails with 409 {@code conflict} if a {@code SetIndexes} for
   *     the same {@link IndexVersions} was applied after that version, so an older design document
   *     never replaces a newer one's definitions. {@link Long#MAX_VALUE} makes the command
   *     unconditional.
   */
  record SetIndexes(
      long databaseId, String designDocumentId, List<IndexDefinition> indexes, long readVersion)
      implements MetadataCommand {}

  /**
   * Retires or drops the index {@code predecessorId}, if {@code successorId} still replaces it; see
   * {@link IndexReplacements}. Needs feature level 7.
   */
  record AdvanceIndexReplacement(
      long databaseId, long predecessorId, long successorId, boolean dropsPredecessor)
      implements MetadataCommand {}

  /**
   * Adds nodes, makes others leave, and starts to rebalance. Repeating it changes nothing. Fails
   * with 404 for an unknown node, and with 409 for a used id or address or if fewer than 3 active
   * nodes would remain.
   *
   * @param isLost whether the removed nodes will never return, so that no copy waits for them
   */
  record ChangeNodes(List<NodeInfo> addedNodes, List<Integer> removedNodeIds, boolean isLost)
      implements MetadataCommand {}

  /** Cuts over each move that is pre-copying, and finishes each that is cut over. */
  record AdvanceMoves(List<Step> steps) implements MetadataCommand {
    /** It is ignored unless {@code move} equals the shard's current move. */
    public record Step(long databaseId, Move move) {}
  }

  /**
   * Ends the Raft group of {@code expectedEpoch}. Fails with 409 if that is not the current one.
   *
   * @param machineTokens the next {@link ClusterMetadata#voterTokens}
   */
  record SetVoters(long expectedEpoch, List<Integer> voterIds, Map<Integer, Long> machineTokens)
      implements MetadataCommand {
    /** Creates a change after which every voter recovers from all others. */
    public SetVoters(long expectedEpoch, List<Integer> voterIds) {
      this(expectedEpoch, voterIds, Map.of());
    }
  }

  /** Reports that a leaving node has erased all of its copies. */
  record ConfirmErasure(int nodeId) implements MetadataCommand {}
}
