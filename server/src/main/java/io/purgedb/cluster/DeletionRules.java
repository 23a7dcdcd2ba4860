package io.purgedb.cluster;

import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.model.DatabaseException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a deletion, which keeps the purge registry. No request resolves the hidden names.
 *
 * <ol>
 *   <li>The database is renamed to {@code _deleting/<name>}, and refuses edits.
 *   <li>If it has purges, they are copied to {@code _deleted/<name>}, the <em>retained
 *       registry</em>: a new database with the same hash key and shard count.
 *   <li>{@code _deleting/<name>} is dropped.
 *   <li>A creation of {@code <name>} renames the retained registry, and a restore absorbs it.
 * </ol>
 */
public final class DeletionRules {
  private DeletionRules() {}

  public static boolean isDeleting(DatabaseInfo database) {
    return database.getState() instanceof DatabaseState.Deleting;
  }

  public static @Nullable DatabaseInfo findDeleting(ClusterMetadata state, String name) {
    return state.databases().get(DatabaseState.Deleting.NAME_PREFIX + name);
  }

  public static @Nullable DatabaseInfo findRetained(ClusterMetadata state, String name) {
    return state.databases().get(DatabaseState.Retained.NAME_PREFIX + name);
  }

  /** Returns the databases with {@code hashKey} whose deletion is unfinished. */
  public static List<DatabaseInfo> listDeleting(ClusterMetadata state, byte[] hashKey) {
    return listByKey(state, hashKey).stream().filter(DeletionRules::isDeleting).toList();
  }

  /** Returns the retained registries that have {@code hashKey}. */
  public static List<DatabaseInfo> listRetained(ClusterMetadata state, byte[] hashKey) {
    return listByKey(state, hashKey).stream()
        .filter(each -> each.getState() instanceof DatabaseState.Retained)
        .toList();
  }

  /**
   * Returns the ids of the databases that are being deleted, and of the registries being copied.
   */
  public static Set<Long> findReadOnlyIds(ClusterMetadata state) {
    Set<Long> ids = new TreeSet<>();
    for (DatabaseInfo database : state.databases().listHidden()) {
      if (isDeleting(database) || database.getState().isStaging()) {
        ids.add(database.id());
        listRetained(state, database.hashKey()).forEach(retained -> ids.add(retained.id()));
      }
    }
    return ids;
  }

  static Map<String, DatabaseInfo> beginDeletion(ClusterMetadata state, String name) {
    if (findDeleting(state, name) != null) {
      return state.databases();
    }
    DatabaseInfo database = state.findServingDatabase(name);
    if (database == null) {
      throw DatabaseException.createDatabaseNotFound();
    }
    LegalHoldRules.checkDeletable(database);
    LinkRules.checkNotLinked(database);
    return renameDatabase(state, database, new DatabaseState.Deleting());
  }

  static DatabaseInfo getOrCreateRetained(ClusterMetadata state, long deletingId) {
    DatabaseInfo deleting = MetadataRules.getDatabase(state, deletingId);
    DatabaseInfo retained = findRetained(state, deleting.getPublicName());
    return retained != null
        ? retained
        : MetadataRules.placeDatabase(
            state,
            deleting.getPublicName(),
            deleting.getShardCount(),
            deleting.hashKey(),
            MetadataRules.DEFAULT_REVS_LIMIT,
            Map.of(),
            deleting.lifecycle().withoutOrigin(new DatabaseState.Retained(false)));
  }

  /** Returns the databases after {@code retained} has become the new, empty database. */
  static Map<String, DatabaseInfo> inheritRegistry(
      ClusterMetadata state, DatabaseInfo retained, MetadataCommand.CreateDatabase command) {
    if (command.shardCount() != retained.getShardCount()) {
      throw createConflict(command.name(), "it needs q=" + retained.getShardCount());
    }
    if (command.isPartitioned() != retained.isPartitioned()) {
      throw createConflict(command.name(), "it needs partitioned=" + retained.isPartitioned());
    }
    for (DatabaseInfo other : listByKey(state, retained.hashKey())) {
      if (!(other.getState() instanceof DatabaseState.Retained)) {
        throw createConflict(command.name(), "its backup was restored as `" + other.name() + "`");
      }
    }
    if (retained.getState().equals(new DatabaseState.Retained(true))) {
      throw createConflict(
          command.name(), "it lacks the purges of lost disks until `restore --registry` succeeds");
    }
    return renameDatabase(state, retained, new DatabaseState.Serving());
  }

  /** Throws status 503 while the deletion of {@code name} is unfinished. */
  public static void checkNotDeleting(ClusterMetadata state, String name) {
    if (findDeleting(state, name) != null) {
      throw DatabaseException.createUnavailable(
          "The deletion of the database is still copying its purge registry. If `status` reports"
              + " lost state, that waits for the disks, a restore or accept-loss.");
    }
  }

  /** Throws unless a backup with {@code hashKey} can keep the purges of a former {@code name}. */
  static void checkRestore(ClusterMetadata state, String name, byte[] hashKey) {
    checkNotDeleting(state, name);
    listDeleting(state, hashKey)
        .forEach(deleting -> checkNotDeleting(state, deleting.getPublicName()));
    DatabaseInfo retained = findRetained(state, name);
    if (retained != null && !Arrays.equals(retained.hashKey(), hashKey)) {
      throw createConflict(name, "the backup has another hash key");
    }
  }

  private static List<DatabaseInfo> listByKey(ClusterMetadata state, byte[] hashKey) {
    return state.databases().values().stream()
        .filter(each -> Arrays.equals(each.hashKey(), hashKey))
        .toList();
  }

  /** Also drops the indexes and the settings. */
  private static Map<String, DatabaseInfo> renameDatabase(
      ClusterMetadata state, DatabaseInfo database, DatabaseState next) {
    Map<String, DatabaseInfo> databases = new TreeMap<>(state.databases());
    databases.remove(database.name());
    DatabaseInfo renamed =
        database.withLifecycle(database.lifecycle().withoutOrigin(next), List.of(), Map.of());
    databases.put(renamed.name(), renamed);
    return databases;
  }

  private static DatabaseException createConflict(String name, String cause) {
    return DatabaseException.createConflict(
        ("The purge registry of the deleted database `%s` cannot be inherited: %s. Use another"
                + " name, or delete it with erase_registry=true, after which purged revisions can return.")
            .formatted(name, cause));
  }
}
