package io.purgedb.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The properties {@code _repository/<location>#<id>}, which name the backup repositories of a
 * database. Each holds an epoch second. Below feature level 6, a name has no id.
 */
public final class RepositoryProperties {
  /**
   * The repository holds no revision that was purged before the ISO 8601 time {@code
   * purgedThrough}.
   *
   * @param location only a label, because several repositories may use one path
   */
  public record Repository(
      String location,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String id,
      String purgedThrough) {
    /** Without both ids, only the locations can tell. */
    public boolean isSameRepository(Repository other) {
      return (id != null && other.id != null)
          ? id.equals(other.id)
          : location.equals(other.location);
    }
  }

  public static final String PREFIX = "_repository/";
  public static final String ID_PATTERN = "[0-9a-f-]{36}";

  private static final Pattern NAME =
      Pattern.compile(PREFIX + "(.*?)/*(?:#(" + ID_PATTERN + "))?", Pattern.DOTALL);

  /** Of two entries of one repository, the greater counts. */
  private static final Comparator<Repository> ENTRY_ORDER =
      Comparator.comparing((Repository entry) -> Instant.parse(entry.purgedThrough))
          .thenComparing(entry -> Objects.requireNonNullElse(entry.id, ""))
          .thenComparing(Repository::location);

  private RepositoryProperties() {}

  public static String formatName(String location, @Nullable String id) {
    return PREFIX + location + (id == null ? "" : "#" + id);
  }

  /** Returns the latest entry of each repository. An entry without an id hides none with one. */
  public static List<Repository> listRepositories(DatabaseInfo database) {
    List<Repository> entries = parseEntries(database).values().stream().distinct().toList();
    return entries.stream()
        .filter(
            entry ->
                entries.stream()
                    .filter(other -> other.id != null || entry.id == null)
                    .filter(entry::isSameRepository)
                    .noneMatch(other -> ENTRY_ORDER.compare(other, entry) > 0))
        .toList();
  }

  /** Returns the entries by property name. A repository has one for each of its locations. */
  public static Map<String, Repository> parseEntries(DatabaseInfo database) {
    Map<String, Repository> entries = new TreeMap<>();
    database
        .properties()
        .forEach(
            (name, value) -> {
              Matcher matcher = NAME.matcher(name);
              if (matcher.matches()) {
                String time = Instant.ofEpochSecond(Long.parseLong(value)).toString();
                entries.put(name, new Repository(matcher.group(1), matcher.group(2), time));
              }
            });
    return entries;
  }
}
