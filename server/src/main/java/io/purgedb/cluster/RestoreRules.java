package io.purgedb.cluster;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Routing;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a restore. It fills a <em>staging</em> database, whose name no request resolves,
 * and then renames it. A <em>survivor</em> is a serving database with the same hash key. A purge
 * reaches only one database, so a restore replaces the survivor and never serves beside it.
 */
public final class RestoreRules {
  /** A random value of a restored database, whose id and hash key may repeat in another cluster. */
  public static final String INSTANCE_PROPERTY = "_restore_instance";

  /** A restored database's property that holds the id of the survivor that it replaced. */
  public static final String REPLACED_PROPERTY = "_restore_replaced";

  /** The staging database's property that gets a random value at each heartbeat of its command. */
  public static final String HEARTBEAT_PROPERTY = "_restore_heartbeat";

  /** The staging database's property that holds the id of its survivor. */
  private static final String SURVIVOR_PROPERTY = "_restore_survivor";

  /** The staging database's property that makes its survivor refuse edits. */
  private static final String FROZEN_PROPERTY = "_restore_frozen";

  /** With a database id: the cluster property that holds its shard count while it is tracked. */
  static final String TRACKED_PREFIX = "_restore_tracked/";

  private static final String STAGING_PREFIX = "_restore/";

  private RestoreRules() {}

  /** Returns whether {@code database} was filled from a backup. */
  public static boolean isRestored(DatabaseInfo database) {
    return database.properties().containsKey(INSTANCE_PROPERTY)
        && !DeletionRules.isHiddenName(database.name());
  }

  public static boolean isStagingName(String name) {
    return name.startsWith(STAGING_PREFIX);
  }

  /** Returns the name under which {@code staging} will serve. */
  public static String getTargetName(DatabaseInfo staging) {
    return staging.name().substring(STAGING_PREFIX.length());
  }

  public static List<DatabaseInfo> listStagingDatabases(ClusterMetadata state) {
    return state.databases().values().stream().filter(each -> isStagingName(each.name())).toList();
  }

  /** Throws status 404 unless {@code id} is a staging database. */
  public static DatabaseInfo getStagingDatabase(ClusterMetadata state, long id) {
    return listStagingDatabases(state).stream()
        .filter(database -> database.id() == id)
        .findFirst()
        .orElseThrow(() -> DatabaseException.createNotFound("Restore " + id + " does not exist."));
  }

  /** Throws status 404 unless a restore into {@code targetName} is unfinished. */
  public static DatabaseInfo getStagingDatabase(ClusterMetadata state, String targetName) {
    DatabaseInfo staging = state.databases().get(STAGING_PREFIX + targetName);
    if (staging == null) {
      throw DatabaseException.createNotFound("The restore was aborted.");
    }
    return staging;
  }

  public static @Nullable DatabaseInfo findSurvivor(ClusterMetadata state, byte[] hashKey) {
    return state.databases().values().stream()
        .filter(
            each ->
                !DeletionRules.isHiddenName(each.name()) && Arrays.equals(each.hashKey(), hashKey))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the command that freezes the survivor until {@code stagingId} is renamed or deleted.
   */
  public static MetadataCommand createFreezeCommand(long stagingId) {
    return new MetadataCommand.SetDatabaseProperty(stagingId, FROZEN_PROPERTY, "true");
  }

  /**
   * Returns the ids of the databases that refuse edits: staging ones, frozen survivors, and those
   * of {@link DeletionRules}.
   */
  public static Set<Long> findReadOnlyIds(ClusterMetadata state) {
    Set<Long> ids = DeletionRules.findReadOnlyIds(state);
    ids.addAll(findFrozenSurvivorIds(state).values());
    return ids;
  }

  /** Returns the ids of the frozen survivors, by the id of their staging database. */
  public static Map<Long, Long> findFrozenSurvivorIds(ClusterMetadata state) {
    return listStagingDatabases(state).stream()
        .filter(staging -> staging.properties().containsKey(FROZEN_PROPERTY))
        .collect(Collectors.toMap(DatabaseInfo::id, RestoreRules::getSurvivorId));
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

  /**
   * Copies the security object of {@code survivorId} to the database that is being restored in its
   * place, if there is one, so that rights revoked during the restore stay revoked.
   *
   * @param state the result of a linearizable read or of a command
   */
  public static CompletableFuture<?> copySecurity(
      MetadataService metadata, ClusterMetadata state, long survivorId) {
    for (DatabaseInfo staging : listStagingDatabases(state)) {
      DatabaseInfo survivor = findSurvivor(state, staging.hashKey());
      if (survivor == null || survivor.id() != survivorId) {
        continue;
      }
      String security = survivor.properties().get(DatabaseInfo.SECURITY_PROPERTY);
      if (!Objects.equals(security, staging.properties().get(DatabaseInfo.SECURITY_PROPERTY))) {
        // A concurrent copy may have stored a newer object, so the result is compared again.
        return metadata
            .submit(
                new MetadataCommand.SetDatabaseProperty(
                    staging.id(), DatabaseInfo.SECURITY_PROPERTY, security))
            .thenCompose(next -> copySecurity(metadata, next, survivorId));
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  /** Returns the database that a restore has put in the place of {@code survivor}, or null. */
  public static @Nullable DatabaseInfo findReplacement(
      ClusterMetadata state, DatabaseInfo survivor) {
    DatabaseInfo current = state.databases().get(survivor.name());
    return current != null
            && Long.toString(survivor.id()).equals(current.properties().get(REPLACED_PROPERTY))
        ? current
        : null;
  }

  /** Returns 0 if the restore replaces no database. */
  public static long getSurvivorId(DatabaseInfo staging) {
    return Long.parseLong(staging.properties().getOrDefault(SURVIVOR_PROPERTY, "0"));
  }

  /** Throws if {@code command} would be refused even after the deletions of its hash key. */
  public static void checkRestoreAfterDeletions(
      ClusterMetadata state, MetadataCommand.BeginRestore command) {
    SortedMap<String, DatabaseInfo> databases = new TreeMap<>(state.databases());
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
    for (DatabaseInfo other : listStagingDatabases(state)) {
      if (getTargetName(other).equals(command.name())
          || Arrays.equals(other.hashKey(), command.hashKey())) {
        throw DatabaseException.createConflict(
            "A restore into `%s` is unfinished. If it was interrupted, run abort-restore."
                .formatted(getTargetName(other)));
      }
    }
    DatabaseInfo survivor = findSurvivor(state, command.hashKey());
    checkTargetName(state, command.name(), survivor);
    DeletionRules.checkRestore(state, command.name(), command.hashKey());
    if (survivor != null && !command.replacesSurvivor()) {
      throw DatabaseException.createConflict(
          "The database `%s` exists. Use --replace to discard its writes since the backup."
              .formatted(survivor.name()));
    }
    if (survivor == null && command.replacesSurvivor()) {
      throw DatabaseException.createConflict(
          "No database has the hash key of the backup. Use --registry instead of --replace.");
    }
    Map<String, String> properties = new TreeMap<>(command.properties());
    properties.put(SURVIVOR_PROPERTY, Long.toString(survivor == null ? 0 : survivor.id()));
    return MetadataRules.placeDatabase(
        state,
        STAGING_PREFIX + command.name(),
        command.shardCount(),
        command.hashKey(),
        command.revsLimit(),
        Collections.unmodifiableMap(properties));
  }

  /** Returns the databases after the staging database {@code id} has taken its target name. */
  static SortedMap<String, DatabaseInfo> renameStagingDatabase(ClusterMetadata state, long id) {
    DatabaseInfo staging = getStagingDatabase(state, id);
    String name = getTargetName(staging);
    DatabaseInfo survivor = findSurvivor(state, staging.hashKey());
    checkTargetName(state, name, survivor);
    Map<String, String> properties = new TreeMap<>(staging.properties());
    boolean isFrozen = properties.remove(FROZEN_PROPERTY) != null;
    properties.remove(SURVIVOR_PROPERTY);
    properties.remove(HEARTBEAT_PROPERTY);
    if (getSurvivorId(staging) != 0 && (survivor == null || !isFrozen)) {
      throw DatabaseException.createConflict(
          "The database `%s` was deleted, or is not frozen.".formatted(name));
    }
    DeletionRules.checkRestore(state, name, staging.hashKey());
    SortedMap<String, DatabaseInfo> databases = new TreeMap<>(state.databases());
    DatabaseInfo absorbed = DeletionRules.findRetained(state, name);
    if (absorbed != null) {
      databases.remove(absorbed.name());
    }
    databases.remove(staging.name());
    databases.put(
        name,
        new DatabaseInfo(
            id,
            name,
            staging.hashKey(),
            staging.placement(),
            staging.generations(),
            staging.moves(),
            staging.revsLimit(),
            staging.indexes(),
            Collections.unmodifiableMap(properties)));
    return Collections.unmodifiableSortedMap(databases);
  }

  private static void checkTargetName(
      ClusterMetadata state, String name, @Nullable DatabaseInfo survivor) {
    if (survivor != null && !survivor.name().equals(name)) {
      throw DatabaseException.createConflict(
          "The backup belongs to `%s`, whose purges would not reach a second database `%s`."
              .formatted(survivor.name(), name));
    }
    if (survivor == null && state.databases().containsKey(name)) {
      throw new DatabaseException(
          412,
          "file_exists",
          "The database `%s` has another hash key than the backup.".formatted(name));
    }
  }
}
