package io.purgedb.cluster;

import io.purgedb.cluster.lifecycle.DatabaseLifecycle;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.DatabaseState.Linked;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import io.purgedb.model.Routing;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a database that has a standby or is one. No request resolves a standby's name.
 */
public final class LinkRules {
  /** The property of a database whose link was removed while its peer still held documents. */
  public static final String DETACHED_PEER_PROPERTY = "_detached_peer";

  /** The property that holds the metadata version of a database's last promotion. */
  static final String PROMOTION_VERSION_PROPERTY = "_promotion_version";

  /** The property that holds the term and the id of a {@link FormerLink}. */
  static final String FORMER_LINK_PROPERTY = "_former_link";

  /** The last link that a serving database has left at feature level 6 or above. */
  public record FormerLink(String id, long term) {}

  private LinkRules() {}

  public static @Nullable FormerLink findFormerLink(DatabaseInfo database) {
    String value = database.properties().get(FORMER_LINK_PROPERTY);
    if (value == null) {
      return null;
    }
    String[] parts = value.split(" ", 2);
    return new FormerLink(parts[1], Long.parseLong(parts[0]));
  }

  /** Returns whether a standby follows its primary's property {@code name}. */
  public static boolean isMirrored(String name) {
    return PropertyTransfer.STANDBY.copiesProperty(name);
  }

  public static List<DatabaseInfo> listLinkedDatabases(ClusterMetadata state) {
    return state.databases().listLinked();
  }

  /** Returns whether {@code database} is linked, in a phase that {@code isExpected} accepts. */
  public static boolean hasPhase(DatabaseInfo database, Predicate<LinkPhase> isExpected) {
    return database.getState() instanceof Linked link && isExpected.test(link.phase());
  }

  public static @Nullable DatabaseInfo findStandby(ClusterMetadata state, String name) {
    return state.databases().get(Linked.NAME_PREFIX + name);
  }

  /** Throws status 503 if the peer cluster serves {@code name}. */
  public static void checkNotStandby(ClusterMetadata state, String name) {
    if (findStandby(state, name) != null) {
      throw new DatabaseException(
          503, "standby", "This cluster holds a standby of the database. Use the primary cluster.");
    }
  }

  /**
   * Throws status 409 if a deletion or replacement of {@code database} would not reach its peer.
   */
  static void checkNotLinked(DatabaseInfo database) {
    if (database.getState() instanceof Linked) {
      throw DatabaseException.createConflict(
          "The database `%s` has a standby or is one. Run `purgedb standby remove` first."
              .formatted(database.getPublicName()));
    }
  }

  /** Returns the standby that {@code command} creates, or has created. */
  static DatabaseInfo createStandby(ClusterMetadata state, MetadataCommand.CreateStandby command) {
    MetadataRules.checkName(command.name());
    MetadataRules.checkRange("q", command.shardCount(), 1, MetadataRules.MAX_SHARD_COUNT);
    if (!Routing.isValidHashKey(command.hashKey())) {
      throw DatabaseException.createBadRequest("The hash key has an invalid length.");
    }
    Linked link = new Linked(command.linkId(), 0, LinkPhase.STANDBY, Linked.NO_OWNER, 0);
    for (DatabaseInfo other : state.databases().values()) {
      if (other.getState().equals(link)) {
        return other;
      }
      if (other.hasNameOrKey(command.name(), command.hashKey())
          && !DeletionRules.isEmptyRegistry(other)) {
        throw DatabaseException.createConflict(
            "The standby cluster has the database `%s`, with the same name or hash key."
                .formatted(other.name()));
      }
    }
    return placeStandby(state, command.name(), command.shardCount(), command.hashKey(), link);
  }

  /** Returns the database of {@code command} in its next state, or the one that replaces it. */
  static DatabaseInfo changeLink(ClusterMetadata state, MetadataCommand.ChangeLink command) {
    DatabaseInfo database = state.getDatabase(command.databaseId());
    DatabaseState current = database.getState();
    checkLinkChangeable(state, database);
    if (database.lifecycle().stateVersion() != command.expectedVersion()) {
      throw createConcurrentChangeError(database);
    }
    // The document versions of a former primary are not comparable with those of the new one.
    if (hasPhase(database, LinkPhase::isFormerPrimary)
        && command.state() instanceof Linked next
        && next.phase().acceptsStream()) {
      return placeStandby(
          state, database.getPublicName(), database.getShardCount(), database.hashKey(), next);
    }
    Map<String, String> properties = new TreeMap<>(database.properties());
    if (command.state().isServing() && !current.isServing()) {
      properties.put(PROMOTION_VERSION_PROPERTY, Long.toString(state.version() + 1));
    }
    if (current instanceof Linked link
        && !(command.state() instanceof Linked next && next.linkId().equals(link.linkId()))
        && state.hasFeatureLevel(FeatureLevels.LEVEL_6)) {
      properties.put(FORMER_LINK_PROPERTY, link.term() + " " + link.linkId());
    }
    if (current.isServing()
        && command.state() instanceof Linked next
        && next.phase().acceptsStream()
        && state.hasFeatureLevel(FeatureLevels.LEVEL_6)) {
      AcceptedLosses.recordDemotion(properties);
    }
    // A consumer cannot read a standby, and would miss the purges of the other cluster.
    if (command.state().isServing() != current.isServing()
        && state.hasFeatureLevel(FeatureLevels.LEVEL_6)) {
      properties
          .keySet()
          .removeIf(name -> DatabaseProperty.findByName(name) == DatabaseProperty.CONSUMER);
    }
    return database.withLifecycle(
        database.lifecycle().withState(command.state(), state.version() + 1),
        database.indexes(),
        Collections.unmodifiableMap(properties));
  }

  /** Throws status 503 while a restore, reshard or deletion changes {@code database}. */
  public static void checkLinkChangeable(ClusterMetadata state, DatabaseInfo database) {
    DatabaseState current = database.getState();
    if (!(current instanceof Linked || current instanceof DatabaseState.Serving)
        || RestoreRules.listStagingDatabases(state).stream()
            .anyMatch(staging -> staging.lifecycle().replacedId() == database.id())) {
      throw createConcurrentChangeError(database);
    }
  }

  private static DatabaseException createConcurrentChangeError(DatabaseInfo database) {
    return DatabaseException.createUnavailable(
        "Another operation is changing the database `%s`.".formatted(database.getPublicName()));
  }

  private static DatabaseInfo placeStandby(
      ClusterMetadata state, String name, int shardCount, byte[] hashKey, Linked link) {
    return MetadataRules.placeDatabase(
        state,
        name,
        shardCount,
        hashKey,
        MetadataRules.DEFAULT_REVS_LIMIT,
        DeletionRules.inheritLogKeys(state, name, hashKey),
        new DatabaseLifecycle(
            link.linkId() + "/" + link.term(), false, 0, link, state.version() + 1));
  }
}
