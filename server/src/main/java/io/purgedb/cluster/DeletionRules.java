package io.purgedb.cluster;

import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a deletion, which keeps the purge registry. No request resolves the hidden names.
 *
 * <ol>
 *   <li>The database is renamed to {@code _deleting/<name>}, and refuses edits.
 *   <li>If it has purges, they are copied to {@code _deleted/<name>}, the <em>retained
 *       registry</em>: a new database with the same hash key and shard count.
 *   <li>{@code _deleting/<name>} is dropped. If only {@link PropertyTransfer#DELETION} has
 *       something to retain, that creates an <em>empty</em> registry, which restricts no successor.
 *   <li>A creation of {@code <name>} renames the retained registry, and a restore absorbs it.
 * </ol>
 */
public final class DeletionRules {
  private static final String LOG_KEY_PREFIX = DatabaseProperty.FORMER_LOG_KEY.getPropertyName();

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

  /** Returns the retained registries that have {@code hashKey} and are not empty. */
  public static List<DatabaseInfo> listRetained(ClusterMetadata state, byte[] hashKey) {
    return listByKey(state, hashKey).stream()
        .filter(each -> each.getState() instanceof DatabaseState.Retained && !isEmptyRegistry(each))
        .toList();
  }

  /** As {@link #listRetained}, with the empty registries. */
  public static List<DatabaseInfo> listAllRetained(ClusterMetadata state, byte[] hashKey) {
    return listByKey(state, hashKey).stream()
        .filter(each -> each.getState() instanceof DatabaseState.Retained)
        .toList();
  }

  public static boolean isEmptyRegistry(DatabaseInfo retained) {
    return retained.properties().containsKey(DatabaseProperty.EMPTY_REGISTRY.getPropertyName());
  }

  /** Returns {@code properties} with those that a restore inherits from deleted databases. */
  static Map<String, String> inheritProperties(
      ClusterMetadata state, String name, byte[] hashKey, Map<String, String> properties) {
    Map<String, String> merged = Collections.unmodifiableMap(new TreeMap<>(properties));
    for (DatabaseInfo hidden : state.databases().listHidden()) {
      if (hidden.getState() instanceof DatabaseState.Retained
          && hidden.hasNameOrKey(name, hashKey)) {
        merged = PropertyTransfer.DELETION.mergeProperties(merged, hidden.properties());
      }
    }
    return PropertyTransfer.DELETION.mergeProperties(merged, inheritLogKeys(state, name, hashKey));
  }

  /**
   * Returns the properties with which a successor with {@code hashKey} can search the access log of
   * the deleted database {@code name}.
   */
  static Map<String, String> inheritLogKeys(ClusterMetadata state, String name, byte[] hashKey) {
    DatabaseInfo retained = findRetained(state, name);
    SortedMap<String, String> properties = new TreeMap<>();
    for (byte[] key : retained == null ? List.<byte[]>of() : listLogKeys(retained)) {
      if (!Arrays.equals(key, hashKey)) {
        properties.put(LOG_KEY_PREFIX + HexFormat.of().formatHex(key), "true");
      }
    }
    return Collections.unmodifiableSortedMap(properties);
  }

  /** Returns the hash keys of the entries that the access log has under the database's name. */
  public static List<byte[]> listLogKeys(DatabaseInfo database) {
    return Stream.concat(
            Stream.of(database.hashKey()),
            database.properties().keySet().stream()
                .filter(name -> name.startsWith(LOG_KEY_PREFIX))
                .map(name -> HexFormat.of().parseHex(name.substring(LOG_KEY_PREFIX.length()))))
        .toList();
  }

  /** Throws status 403 or 409 if {@code database} serves, and has a legal hold or a standby. */
  static void checkRemovable(DatabaseInfo database) {
    LegalHoldRules.checkDeletable(database);
    if (database.getState().isServing()) {
      LinkRules.checkNotLinked(database);
    }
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
    checkRemovable(database);
    return renameDatabase(state, database, new DatabaseState.Deleting());
  }

  static DatabaseInfo getOrCreateRetained(ClusterMetadata state, long deletingId) {
    DatabaseInfo deleting = MetadataRules.getDatabase(state, deletingId);
    DatabaseInfo retained = findRetained(state, deleting.getPublicName());
    return retained != null ? retained : placeRetained(state, deleting, Map.of());
  }

  /** Returns the databases after {@code deleting} is dropped. */
  static DatabaseTable finishDeletion(ClusterMetadata state, DatabaseInfo deleting) {
    DatabaseTable remaining = state.databases().withoutName(deleting.name());
    return selectRetainedProperties(state, deleting).isEmpty()
            || findRetained(state, deleting.getPublicName()) != null
        ? remaining
        : remaining.withDatabase(
            placeRetained(
                state,
                deleting,
                Map.of(DatabaseProperty.EMPTY_REGISTRY.getPropertyName(), "true")));
  }

  private static DatabaseInfo placeRetained(
      ClusterMetadata state, DatabaseInfo deleting, Map<String, String> ownProperties) {
    return MetadataRules.placeDatabase(
        state,
        deleting.getPublicName(),
        deleting.getShardCount(),
        deleting.hashKey(),
        MetadataRules.DEFAULT_REVS_LIMIT,
        PropertyTransfer.DELETION.mergeProperties(
            ownProperties, selectRetainedProperties(state, deleting)),
        deleting.lifecycle().withoutOrigin(new DatabaseState.Retained(false)));
  }

  private static Map<String, String> selectRetainedProperties(
      ClusterMetadata state, DatabaseInfo database) {
    return state.hasFeatureLevel(FeatureLevels.LEVEL_6)
        ? PropertyTransfer.DELETION.selectProperties(database.properties())
        : Map.of();
  }

  /**
   * Returns whether {@code retained} becomes the database that {@code command} creates. Throws
   * status 409 if it cannot, unless it is empty.
   */
  static boolean inheritsRegistry(
      ClusterMetadata state, DatabaseInfo retained, MetadataCommand.CreateDatabase command) {
    String cause = findInheritanceConflict(state, retained, command);
    if (cause != null && !isEmptyRegistry(retained)) {
      throw createConflict(command.name(), cause);
    }
    return cause == null;
  }

  private static @Nullable String findInheritanceConflict(
      ClusterMetadata state, DatabaseInfo retained, MetadataCommand.CreateDatabase command) {
    if (command.shardCount() != retained.getShardCount()) {
      return "it needs q=" + retained.getShardCount();
    }
    if (command.isPartitioned() != retained.isPartitioned()) {
      return "it needs partitioned=" + retained.isPartitioned();
    }
    for (DatabaseInfo other : listByKey(state, retained.hashKey())) {
      if (!(other.getState() instanceof DatabaseState.Retained)) {
        return "its backup was restored as `" + other.name() + "`";
      }
    }
    return retained.getState().equals(new DatabaseState.Retained(true))
        ? "it lacks the purges of lost disks until `restore --registry` succeeds"
        : null;
  }

  /** Returns the databases after {@code retained} has become the new, empty database. */
  static Map<String, DatabaseInfo> inheritRegistry(ClusterMetadata state, DatabaseInfo retained) {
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
    if (retained != null
        && !isEmptyRegistry(retained)
        && !Arrays.equals(retained.hashKey(), hashKey)) {
      throw createConflict(name, "the backup has another hash key");
    }
  }

  private static List<DatabaseInfo> listByKey(ClusterMetadata state, byte[] hashKey) {
    return state.databases().values().stream()
        .filter(each -> Arrays.equals(each.hashKey(), hashKey))
        .toList();
  }

  /** Also drops the indexes, and the properties that no deletion retains. */
  private static Map<String, DatabaseInfo> renameDatabase(
      ClusterMetadata state, DatabaseInfo database, DatabaseState next) {
    Map<String, DatabaseInfo> databases = new TreeMap<>(state.databases());
    databases.remove(database.name());
    DatabaseInfo renamed =
        database.withLifecycle(
            database.lifecycle().withoutOrigin(next),
            List.of(),
            selectRetainedProperties(state, database));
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
