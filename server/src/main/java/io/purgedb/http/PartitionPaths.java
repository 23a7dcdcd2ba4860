package io.purgedb.http;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Partition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The paths below {@code /{db}/_partition/{partition}}. They share the handlers of the database,
 * each of which confines its request to {@link #findPartition}.
 */
public final class PartitionPaths {
  public static final String PREFIX = "/{db}/_partition/{partition}";

  /** The prefixes of a route that a database and each of its partitions have. */
  public static final List<String> ENDPOINT_PREFIXES = List.of("/{db}", PREFIX);

  private static final int PREFIX_SEGMENT_COUNT = 3;

  private PartitionPaths() {}

  /** Returns the partition that the path names. Throws status 400 if it cannot exist. */
  public static @Nullable Partition findPartition(Request request) {
    return hasPrefix(request)
        ? parsePartition(request.getDatabase(), request.getSegments().get(PREFIX_SEGMENT_COUNT - 1))
        : null;
  }

  /** Throws status 400 unless {@code database} can have a partition with {@code name}. */
  public static Partition parsePartition(DatabaseInfo database, String name) {
    if (!database.isPartitioned()) {
      throw DatabaseException.createBadRequest("The database is not partitioned.");
    }
    return new Partition(name);
  }

  /** Returns the number of leading path segments that name the database or the partition. */
  public static int countPrefixSegments(Request request) {
    return hasPrefix(request) ? PREFIX_SEGMENT_COUNT : 1;
  }

  /** Returns the pattern that the route with {@code pattern} has for a whole database. */
  static String toDatabasePattern(String pattern) {
    return pattern.replace(PREFIX, "/{db}");
  }

  private static boolean hasPrefix(Request request) {
    List<String> segments = request.getSegments();
    return segments.size() >= PREFIX_SEGMENT_COUNT && segments.get(1).equals("_partition");
  }
}
