package io.purgedb.coordinator.feed;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.storage.PurgeCheckpoint;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A consumer of one database, which is the database property {@code purge_consumer/<name>}.
 *
 * @param token random for each registration, so that a reseed voids all earlier cursors
 */
record Registration(String name, long token) {
  static final String CHECKPOINT_PREFIX = PurgeCheckpoint.EXTERNAL_PREFIX;
  private static final String PROPERTY_PREFIX = MetadataCommand.SetConsumer.PROPERTY_PREFIX;

  /**
   * Returns the consumers of {@code database}, ordered by name. A standby has none, although a
   * demotion below feature level 6 keeps their properties.
   */
  static List<Registration> listAll(DatabaseInfo database) {
    if (!database.getState().isServing()) {
      return List.of();
    }
    return database.properties().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(PROPERTY_PREFIX))
        .map(
            entry ->
                new Registration(
                    entry.getKey().substring(PROPERTY_PREFIX.length()),
                    Long.parseLong(entry.getValue())))
        .sorted(Comparator.comparing(Registration::name))
        .toList();
  }

  static @Nullable Registration findByName(DatabaseInfo database, String name) {
    String token = database.properties().get(formatPropertyName(name));
    return token == null ? null : new Registration(name, Long.parseLong(token));
  }

  static String formatPropertyName(String name) {
    return PROPERTY_PREFIX + name;
  }

  String formatCheckpointName() {
    return CHECKPOINT_PREFIX + name;
  }
}
