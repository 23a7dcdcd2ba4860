package io.purgedb.cluster;

import io.purgedb.cluster.lifecycle.DatabaseLifecycle;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.cluster.migration.LegacyLifecycles;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import io.purgedb.model.Routing;
import io.purgedb.model.ShardSplit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a restore. It fills a <em>staging</em> database, whose name no request resolves,
 * and then renames it. A purge reaches only one database, so a restore replaces the serving
 * database with the same hash key, and never serves beside it.
 */
public final class RestoreRules {
  /** With a database id: the cluster property that holds its shard count while it is tracked. */
  static final String TRACKED_PREFIX = "_restore_tracked/";

  public static final String PURGED_INFOS_LIMIT_PROPERTY = "purged_infos_limit";

  private RestoreRules() {}

  /** Returns whether {@code database} was filled from a backup. */
  public static boolean isRestored(DatabaseInfo database) {
    return database.lifecycle().isRestored();
  }

  public static List<DatabaseInfo> listStagingDatabases(ClusterMetadata state) {
    return state.databases().listHidden().stream()
        .filter(each -> each.getState().isStaging())
        .toList();
  }

  /** Returns whether a restore has closed {@code database}, which must then admit no request. */
  public static boolean isClosed(ClusterMetadata state, DatabaseInfo database) {
    return state.databases().hasClosedDatabase()
        && listStagingDatabases(state).stream()
            .map(DatabaseInfo::lifecycle)
            .anyMatch(
                lifecycle ->
                    lifecycle.closesReplacedDatabase() && lifecycle.replacedId() == database.id());
  }

  /**
   * Returns those of a backup's {@code properties} with which its staging database begins. The
   * holds follow in commands of their own, and what a replaced database has follows at the
   * publication.
   */
  public static Map<String, String> selectInitialProperties(
      Map<String, String> properties, boolean replacesDatabase) {
    Map<String, String> selected =
        new TreeMap<>(PropertyTransfer.BACKUP.selectProperties(properties));
    selected
        .keySet()
        .removeIf(
            name ->
                replacesDatabase
                    ? PropertyTransfer.REPLACEMENT.copiesProperty(name)
                    : DatabaseProperty.findByName(name) == DatabaseProperty.LEGAL_HOLD);
    return selected;
  }

  public static DatabaseException createUnknownRestoreError(long id) {
    return DatabaseException.createNotFound("Restore " + id + " does not exist.");
  }

  /** Throws status 404 unless {@code id} is a staging database. */
  public static DatabaseInfo getStagingDatabase(ClusterMetadata state, long id) {
    return state
        .findDatabase(id)
        .filter(database -> database.getState().isStaging())
        .orElseThrow(() -> createUnknownRestoreError(id));
  }

  /** Throws status 404 unless a restore into {@code targetName} is unfinished. */
  public static DatabaseInfo getStagingDatabase(ClusterMetadata state, String targetName) {
    DatabaseInfo staging = state.databases().get(DatabaseState.Staging.NAME_PREFIX + targetName);
    if (staging == null) {
      throw DatabaseException.createNotFound("The restore was aborted.");
    }
    return staging;
  }

  static @Nullable DatabaseInfo findServingByKey(ClusterMetadata state, byte[] hashKey) {
    return state.databases().values().stream()
        .filter(each -> each.getState().isServing() && Arrays.equals(each.hashKey(), hashKey))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns null if {@code staging} replaces no database. Throws status 409 if that was deleted.
   */
  public static @Nullable DatabaseInfo findReplacedDatabase(
      ClusterMetadata state, DatabaseInfo staging) {
    DatabaseInfo replaced = findServingByKey(state, staging.hashKey());
    if (staging.lifecycle().replacedId() != (replaced == null ? 0 : replaced.id())) {
      throw DatabaseException.createConflict(
          "The database `%s` was deleted or created during the restore."
              .formatted(staging.getPublicName()));
    }
    return replaced;
  }

  /**
   * Returns the ids of the databases that refuse edits: staging ones, those that they have frozen,
   * and those of {@link DeletionRules} and {@link LinkRules}.
   */
  public static Set<Long> findReadOnlyIds(ClusterMetadata state) {
    Set<Long> ids = DeletionRules.findReadOnlyIds(state);
    listStagingDatabases(state).stream()
        .map(DatabaseInfo::lifecycle)
        .filter(lifecycle -> lifecycle.replacedId() != 0 && lifecycle.freezesReplacedDatabase())
        .forEach(lifecycle -> ids.add(lifecycle.replacedId()));
    LinkRules.listLinkedDatabases(state).stream()
        .filter(database -> !LinkRules.hasPhase(database, LinkPhase::acceptsEdits))
        .forEach(database -> ids.add(database.id()));
    return ids;
  }

  /** Fails with status 404 once {@code database} is published. */
  public static CompletableFuture<?> discardStagingDatabase(
      MetadataService metadata, DatabaseInfo database) {
    if (!database.getState().isStaging()) {
      return CompletableFuture.failedFuture(createUnknownRestoreError(database.id()));
    }
    return dropDatabase(metadata, database);
  }

  /** Drops a database that does not serve, with its registry. Erasure orders wait for its files. */
  public static CompletableFuture<ClusterMetadata> dropDatabase(
      MetadataService metadata, DatabaseInfo database) {
    MetadataCommand deletion =
        new MetadataCommand.Conditional(
            database.id(), new MetadataCommand.DeleteDatabase(database.name()));
    return metadata
        .submit(new MetadataCommand.TrackDatabase(database.id()))
        .thenCompose(_ -> metadata.submit(deletion));
  }

  /**
   * Records that a restore may drop the database {@code id}, whose files erasure orders must then
   * wait for. Call it before the command that drops it.
   */
  public static CompletableFuture<?> trackDatabase(
      MetadataService metadata, long id, int shardCount) {
    MetadataRules.checkRange("q", shardCount, 1, MetadataRules.MAX_SHARD_COUNT);
    String name = TRACKED_PREFIX + id;
    return metadata
        .readLatest()
        .thenCompose(
            state -> {
              String previous = state.properties().get(name);
              // A backup of another cluster may name the id of an unrelated database.
              return previous != null && Integer.parseInt(previous) >= shardCount
                  ? CompletableFuture.completedFuture(state)
                  : metadata.submit(
                      new MetadataCommand.SetClusterProperty(
                          name, previous, Integer.toString(shardCount)));
            });
  }

  /** Returns the command to submit once no node has a file of the dropped database {@code id}. */
  public static MetadataCommand createUntrackCommand(long id, int shardCount) {
    return new MetadataCommand.SetClusterProperty(
        TRACKED_PREFIX + id, Integer.toString(shardCount), null);
  }

  /** Returns the shard counts of the tracked databases that no longer exist, by id. */
  public static SortedMap<Long, Integer> listDroppedDatabases(ClusterMetadata state) {
    SortedMap<Long, Integer> shardCounts = new TreeMap<>();
    state
        .properties()
        .forEach(
            (name, value) -> {
              if (name.startsWith(TRACKED_PREFIX)) {
                shardCounts.put(
                    Long.parseLong(name.substring(TRACKED_PREFIX.length())),
                    Integer.parseInt(value));
              }
            });
    state.databases().values().forEach(database -> shardCounts.remove(database.id()));
    return shardCounts;
  }

  /** Returns the database that a restore has substituted for {@code replaced}, or null. */
  public static @Nullable DatabaseInfo findReplacement(
      ClusterMetadata state, DatabaseInfo replaced) {
    DatabaseInfo current = state.findServingDatabase(replaced.name());
    return current != null && current.lifecycle().replacedId() == replaced.id() ? current : null;
  }

  /** Throws if {@code command} would be refused even after the deletions of its hash key. */
  public static void checkRestoreAfterDeletions(
      ClusterMetadata state, MetadataCommand.BeginRestore command) {
    Map<String, DatabaseInfo> databases = new TreeMap<>(state.databases());
    if (databases.values().removeAll(DeletionRules.listDeleting(state, command.hashKey()))
        || !DeletionRules.listRetained(state, command.hashKey()).isEmpty()) {
      createStagingDatabase(state.withDatabases(databases), command);
    }
  }

  static DatabaseInfo createStagingDatabase(
      ClusterMetadata state, MetadataCommand.BeginRestore command) {
    MetadataRules.checkName(command.name());
    MetadataRules.checkRange("q", command.shardCount(), 1, MetadataRules.MAX_SHARD_COUNT);
    MetadataRules.checkRange("revs_limit", command.revsLimit(), 1, Integer.MAX_VALUE);
    if (!Routing.isValidHashKey(command.hashKey())) {
      throw DatabaseException.createBadRequest(
          "The hash key has an invalid length of " + command.hashKey().length + " bytes.");
    }
    LinkRules.listLinkedDatabases(state).stream()
        .filter(linked -> linked.hasNameOrKey(command.name(), command.hashKey()))
        .forEach(LinkRules::checkNotLinked);
    for (DatabaseInfo other : listStagingDatabases(state)) {
      if (other.lifecycle().isRestored()
          && other.lifecycle().instanceId().equals(command.instanceId())) {
        return other;
      }
      if (other.hasNameOrKey(command.name(), command.hashKey())) {
        throw DatabaseException.createConflict(
            "A restore into `%s` is unfinished. If it was interrupted, run abort-restore."
                .formatted(other.getPublicName()));
      }
    }
    DatabaseInfo replaced = findServingByKey(state, command.hashKey());
    checkTargetName(state, command.name(), replaced);
    DeletionRules.checkRestore(state, command.name(), command.hashKey());
    if (replaced != null && !command.replacesDatabase()) {
      throw DatabaseException.createConflict(
          "The database `%s` exists. Use --replace to discard its writes since the backup."
              .formatted(replaced.name()));
    }
    if (replaced == null && command.replacesDatabase()) {
      throw DatabaseException.createConflict(
          "No database has the hash key of the backup. Use --registry instead of --replace.");
    }
    Stream.concat(
            Stream.ofNullable(replaced),
            DeletionRules.listRetained(state, command.hashKey()).stream())
        .forEach(predecessor -> checkShardCount(predecessor.getShardCount(), command));
    return MetadataRules.placeDatabase(
        state,
        command.name(),
        command.shardCount(),
        command.hashKey(),
        command.revsLimit(),
        DeletionRules.inheritProperties(
            state, command.name(), command.hashKey(), command.properties()),
        new DatabaseLifecycle(
            command.instanceId(),
            !isOrphaned(command.initialState()),
            replaced == null ? 0 : replaced.id(),
            command.initialState(),
            0));
  }

  /**
   * Returns the shard count to which a restore converts a backup with {@code backupCount} shards.
   * The key of a cover can be converted only to more shards, so a restore never undoes a reshard.
   */
  public static int selectShardCount(ClusterMetadata state, byte[] hashKey, int backupCount) {
    return state.databases().values().stream()
        .filter(each -> !each.getState().isStaging() && Arrays.equals(each.hashKey(), hashKey))
        .mapToInt(DatabaseInfo::getShardCount)
        .filter(count -> ShardSplit.canSplit(backupCount, count))
        .max()
        .orElse(backupCount);
  }

  private static void checkShardCount(int currentCount, MetadataCommand.BeginRestore command) {
    int count = command.shardCount();
    if (command.initialState() instanceof DatabaseState.Staging staging
        && staging.phase().isReshard()) {
      if (!ShardSplit.canSplit(currentCount, count)) {
        throw DatabaseException.createBadRequest(
            "q is %d, but must exceed %d, and both must be powers of two."
                .formatted(count, currentCount));
      }
    } else if (count != currentCount && !isOrphaned(command.initialState())) {
      throw DatabaseException.createConflict(
          "The backup has q=%d, so the purges of the database with q=%d cannot be applied to it. Reshard that database to q=%d first."
              .formatted(count, currentCount, count));
    }
  }

  /** Returns the databases after the staging database {@code id} has taken its target name. */
  static Map<String, DatabaseInfo> renameStagingDatabase(ClusterMetadata state, long id) {
    DatabaseInfo staging = getStagingDatabase(state, id);
    String name = staging.getPublicName();
    DatabaseInfo replaced = findReplacedDatabase(state, staging);
    checkTargetName(state, name, replaced);
    DeletionRules.checkRestore(state, name, staging.hashKey());
    Map<String, DatabaseInfo> databases = new TreeMap<>(state.databases());
    databases.remove(DatabaseState.Retained.NAME_PREFIX + name);
    databases.remove(staging.name());
    databases.put(name, publishDatabase(state, staging, replaced));
    return databases;
  }

  private static DatabaseInfo publishDatabase(
      ClusterMetadata cluster, DatabaseInfo staging, @Nullable DatabaseInfo replaced) {
    DatabaseLifecycle lifecycle = staging.lifecycle();
    if (isOrphaned(lifecycle.state())) {
      return staging.withLifecycle(
          lifecycle.withoutOrigin(new DatabaseState.Serving()),
          staging.indexes(),
          staging.properties());
    }
    if (!(lifecycle.state() instanceof DatabaseState.Staging state)
        || !state.phase().precedesPublication()) {
      throw DatabaseException.createConflict(
          "The restore is in the state " + lifecycle.state() + ".");
    }
    DatabaseLifecycle published = lifecycle.withState(new DatabaseState.Published(), 0);
    if (replaced == null) {
      return staging.withLifecycle(published, staging.indexes(), staging.properties());
    }
    PropertyTransfer transfer = selectTransfer(cluster, state.phase());
    return staging
        .withRevsLimit((transfer == PropertyTransfer.RESHARD ? replaced : staging).revsLimit())
        .withLifecycle(
            published,
            staging.indexes(),
            transfer.mergeProperties(
                staging.properties(), LegalHoldRules.addLossMarker(cluster, replaced)));
  }

  private static PropertyTransfer selectTransfer(ClusterMetadata state, RestorePhase phase) {
    if (!state.hasFeatureLevel(FeatureLevels.LEVEL_6)) {
      return PropertyTransfer.LEVEL_5_REPLACEMENT;
    }
    return phase.isReshard() ? PropertyTransfer.RESHARD : PropertyTransfer.REPLACEMENT;
  }

  /** Only the replay of an earlier release's log begins or publishes such a restore. */
  private static boolean isOrphaned(DatabaseState state) {
    return state.equals(LegacyLifecycles.ORPHANED_STATE);
  }

  private static void checkTargetName(
      ClusterMetadata state, String name, @Nullable DatabaseInfo replaced) {
    if (replaced != null && !replaced.name().equals(name)) {
      throw DatabaseException.createConflict(
          "The backup belongs to `%s`, whose purges would not reach a second database `%s`."
              .formatted(replaced.name(), name));
    }
    if (replaced == null && state.databases().containsKey(name)) {
      throw new DatabaseException(
          412,
          "file_exists",
          "The database `%s` has another hash key than the backup.".formatted(name));
    }
  }
}
