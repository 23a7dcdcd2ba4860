package io.purgedb.cluster;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The properties that name the backup repositories of a database. Each holds the epoch second at
 * which the repository's last finished backup started.
 */
public final class RepositoryProperties {
  /**
   * {@code location} holds no revision that was purged before the ISO 8601 time {@code
   * purgedThrough}.
   */
  public record Repository(String location, String purgedThrough) {}

  public static final String PREFIX = "_repository/";

  private RepositoryProperties() {}

  public static List<Repository> listRepositories(DatabaseInfo database) {
    return selectProperties(database).entrySet().stream()
        .map(
            entry ->
                new Repository(
                    entry.getKey().substring(PREFIX.length()),
                    Instant.ofEpochSecond(Long.parseLong(entry.getValue())).toString()))
        .toList();
  }

  static Map<String, String> selectProperties(DatabaseInfo database) {
    Map<String, String> properties = new TreeMap<>(database.properties());
    properties.keySet().removeIf(name -> !name.startsWith(PREFIX));
    return properties;
  }
}
