package io.purgedb.cluster;

import io.purgedb.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records that an operator has accepted the loss of saved changes in a database. Work that relies
 * on earlier changes, such as the audit of an order, compares the marker from before them with the
 * current one.
 */
public final class AcceptedLosses {
  private static final String PROPERTY = DatabaseProperty.ACCEPTED_LOSS.getPropertyName();
  private static final String DEMOTION_PROPERTY =
      DatabaseProperty.LOSS_AT_DEMOTION.getPropertyName();

  private AcceptedLosses() {}

  /** Returns a value that changes with every accepted loss, or null if there was none. */
  public static @Nullable String getMarker(DatabaseInfo database) {
    return database.properties().get(PROPERTY);
  }

  /**
   * As {@link #getMarker}, but null if every loss precedes the last demotion. The orders that the
   * peer has saved since then have its marker, and their purges follow those losses.
   */
  public static @Nullable String getMarkerSinceDemotion(DatabaseInfo database) {
    String marker = getMarker(database);
    return Objects.equals(marker, database.properties().get(DEMOTION_PROPERTY)) ? null : marker;
  }

  static void recordDemotion(Map<String, String> properties) {
    String marker = properties.get(PROPERTY);
    if (marker != null) {
      properties.put(DEMOTION_PROPERTY, marker);
    }
  }

  /** Call it before the databases {@code names} serve again. */
  public static CompletableFuture<Void> recordLosses(MetadataService metadata, List<String> names) {
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return metadata
        .readLatest()
        .thenCompose(
            state ->
                Futures.runInSequence(
                    names.stream()
                        .map(state.databases()::get)
                        .filter(Objects::nonNull)
                        .flatMap(database -> listAffectedDatabases(state, database))
                        .toList(),
                    database -> metadata.submit(createCommand(state, database))));
  }

  /** A deletion may have copied the properties to its retained registry already. */
  private static Stream<DatabaseInfo> listAffectedDatabases(
      ClusterMetadata state, DatabaseInfo database) {
    return DeletionRules.isDeleting(database)
        ? Stream.concat(
            Stream.of(database), DeletionRules.listRetained(state, database.hashKey()).stream())
        : Stream.of(database);
  }

  /** The marker grows, because a restore keeps the greater of two. */
  private static MetadataCommand createCommand(ClusterMetadata state, DatabaseInfo database) {
    long previous = Long.parseLong(Objects.requireNonNullElse(getMarker(database), "0"));
    return new MetadataCommand.SetDatabaseProperty(
        database.id(), PROPERTY, Long.toString(Math.max(previous + 1, state.version())));
  }
}
