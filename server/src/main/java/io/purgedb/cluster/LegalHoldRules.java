package io.purgedb.cluster;

import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import io.purgedb.rule.LegalHold;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The metadata of legal holds. Each is a property of its database, of which only the count can
 * change.
 */
public final class LegalHoldRules {
  /** With a hold's name: the database property that holds {@link LegalHold#formatJson}. */
  public static final String PROPERTY_PREFIX = "legal_hold/";

  /** The database property that holds {@link io.purgedb.rule.HoldSet#getVersion}. */
  static final String VERSION_PROPERTY = "_legal_holds_version";

  /**
   * With a hold's name: the version of its release, in a database that outlasted a metadata loss.
   * It is 0 for a release that a backup has recorded.
   */
  private static final String RELEASE_PREFIX = DatabaseProperty.RELEASED_HOLD.getPropertyName();

  private static final String LOSS_MARKER = DatabaseProperty.METADATA_LOSS.getPropertyName();

  // Each node parses all holds of a database after every change of its properties.
  private static final int MAX_HOLD_COUNT = 1000;
  private static final int MAX_TOTAL_LENGTH = 2 << 20;

  /** The first command of a restore must hold them. An omitted release only delays a purge. */
  private static final int MAX_EXPORTED_RELEASE_COUNT = 256;

  private LegalHoldRules() {}

  /** Returns those of a database's {@code properties} that are holds. */
  public static SortedMap<String, String> selectHolds(Map<String, String> properties) {
    SortedMap<String, String> holds = new TreeMap<>(properties);
    holds.keySet().removeIf(name -> !name.startsWith(PROPERTY_PREFIX));
    return holds;
  }

  /**
   * Returns whether the hold {@code name}, which once existed, is missing without a recorded
   * release. An accepted loss of metadata may have dropped it. A release from before that loss does
   * not count, because a lost change may have reused the name.
   */
  public static boolean isHoldLost(ClusterMetadata state, DatabaseInfo database, String name) {
    return recordsReleases(state, database)
        && !database.properties().containsKey(PROPERTY_PREFIX + name)
        && !isValidRelease(state, database, RELEASE_PREFIX + name);
  }

  /** A database that is newer than the last loss has inherited only valid releases. */
  private static boolean isValidRelease(
      ClusterMetadata state, DatabaseInfo database, String property) {
    String version = database.properties().get(property);
    return version != null
        && Math.max(database.id(), Long.parseLong(version))
            > state.getHistory().findLastAcceptedVersion();
  }

  /**
   * Returns the properties with which a copy of {@code database} in another cluster tells a lost
   * hold from a released one, or none if no hold can be lost.
   */
  public static Map<String, String> exportLossRecords(
      ClusterMetadata state, DatabaseInfo database) {
    Map<String, String> records = new TreeMap<>();
    if (recordsReleases(state, database)) {
      records.put(LOSS_MARKER, "true");
      database.properties().entrySet().stream()
          .filter(entry -> entry.getKey().startsWith(RELEASE_PREFIX))
          .filter(entry -> isValidRelease(state, database, entry.getKey()))
          .sorted(Comparator.comparingLong(entry -> -Long.parseLong(entry.getValue())))
          .limit(MAX_EXPORTED_RELEASE_COUNT)
          .forEach(entry -> records.put(entry.getKey(), "0"));
    }
    return records;
  }

  /**
   * Returns the commands that give {@code database} the {@link #exportLossRecords} of its peer. A
   * standby also drops its other releases, because the peer may have reused their names.
   */
  public static List<MetadataCommand> importLossRecords(
      ClusterMetadata state, DatabaseInfo database, Map<String, String> records) {
    if (!records.containsKey(LOSS_MARKER)) {
      return List.of();
    }
    List<MetadataCommand> commands = new ArrayList<>();
    if (!database.properties().containsKey(LOSS_MARKER)) {
      commands.add(new MetadataCommand.SetDatabaseProperty(database.id(), LOSS_MARKER, "true"));
    }
    if (LinkRules.hasPhase(database, LinkPhase::acceptsStream)) {
      database.properties().keySet().stream()
          .filter(name -> name.startsWith(RELEASE_PREFIX) && !records.containsKey(name))
          .forEach(
              name ->
                  commands.add(new MetadataCommand.SetDatabaseProperty(database.id(), name, null)));
    }
    String version = Long.toString(state.version() + 1);
    records.keySet().stream()
        .filter(name -> name.startsWith(RELEASE_PREFIX) && !isValidRelease(state, database, name))
        .forEach(
            name ->
                commands.add(
                    new MetadataCommand.SetDatabaseProperty(database.id(), name, version)));
    return commands;
  }

  /**
   * Returns the properties of {@code replaced}, with what its id implies and a new id would not.
   */
  static Map<String, String> addLossMarker(ClusterMetadata state, DatabaseInfo replaced) {
    Map<String, String> properties = new TreeMap<>(replaced.properties());
    if (recordsReleases(state, replaced)) {
      properties.put(LOSS_MARKER, "true");
      properties
          .keySet()
          .removeIf(
              name -> name.startsWith(RELEASE_PREFIX) && !isValidRelease(state, replaced, name));
    }
    return properties;
  }

  /** The id of a database is the version that created it. */
  private static boolean recordsReleases(ClusterMetadata state, DatabaseInfo database) {
    return state.hasFeatureLevel(FeatureLevels.LEVEL_6)
        && (database.id() < state.getHistory().findLastAcceptedVersion()
            || database.properties().containsKey(LOSS_MARKER));
  }

  static boolean changesHold(MetadataCommand.SetDatabaseProperty command) {
    return command.name().startsWith(PROPERTY_PREFIX);
  }

  /** Throws status 403 if {@code database} serves and has a hold. */
  static void checkDeletable(DatabaseInfo database) {
    List<String> names =
        selectHolds(database.properties()).keySet().stream()
            .map(name -> name.substring(PROPERTY_PREFIX.length()))
            .toList();
    if (!names.isEmpty() && database.getState().isServing()) {
      throw LegalHold.createRefusal("The database", names);
    }
  }

  /** Returns the properties after {@code command}, for which {@link #changesHold} is true. */
  static Map<String, String> applyChange(
      ClusterMetadata state, MetadataCommand.SetDatabaseProperty command) {
    DatabaseInfo database = state.getDatabase(command.databaseId());
    checkChangeable(state, database);
    SortedMap<String, String> properties = new TreeMap<>(database.properties());
    properties.put(VERSION_PROPERTY, Long.toString(state.version() + 1));
    String value = command.value();
    if (value == null) {
      String released = properties.remove(command.name());
      if (released != null && state.hasFeatureLevel(FeatureLevels.LEVEL_6)) {
        UnblockedVersions.recordRelease(properties, released, state.version() + 1);
      }
      // A standby also removes the holds that its primary has lost.
      boolean importsReleases =
          LinkRules.hasPhase(database, LinkPhase::acceptsStream)
              && properties.containsKey(LOSS_MARKER);
      if (released != null && recordsReleases(state, database) && !importsReleases) {
        properties.put(
            RELEASE_PREFIX + command.name().substring(PROPERTY_PREFIX.length()),
            Long.toString(state.version() + 1));
      }
    } else {
      String stored = properties.put(command.name(), value);
      if (stored != null
          && !stored.equals(value)
          && !(state.hasFeatureLevel(FeatureLevels.LEVEL_6)
              && LegalHold.parseJson(value).hasLowerCountThan(LegalHold.parseJson(stored)))) {
        throw createNameConflict();
      }
    }
    Collection<String> holds = selectHolds(properties).values();
    if (holds.size() > MAX_HOLD_COUNT
        || holds.stream().mapToInt(String::length).sum() > MAX_TOTAL_LENGTH) {
      throw DatabaseException.createTooLarge(
          "A database has at most %d legal holds, with %d bytes in all. Use a selector instead of many ids."
              .formatted(MAX_HOLD_COUNT, MAX_TOTAL_LENGTH));
    }
    return Collections.unmodifiableSortedMap(properties);
  }

  public static DatabaseException createNameConflict() {
    return DatabaseException.createConflict(
        "Another legal hold has this name. To change a hold, place the new one under another name, and then release it.");
  }

  /** A restore copies the held documents during its freeze, and would miss those of a new hold. */
  private static void checkChangeable(ClusterMetadata state, DatabaseInfo database) {
    if (database.getState().isStaging() || LinkRules.hasPhase(database, LinkPhase::acceptsStream)) {
      return;
    }
    if (!database.getState().isServing()) {
      throw DatabaseException.createDatabaseNotFound();
    }
    if (RestoreRules.findReadOnlyIds(state).contains(database.id())) {
      throw DatabaseException.createUnavailable("A restore is replacing the database.");
    }
  }
}
