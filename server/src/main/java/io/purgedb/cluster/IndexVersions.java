package io.purgedb.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.MetadataCommand.SetIndexes;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The versions with which a {@link SetIndexes} is compared. A database has one, and from feature
 * level 6 one more for each of 64 <em>buckets</em>. As in a Bloom filter, a design document has
 * four, and its command conflicts only if all of them were raised. A version for each document
 * would retain a purged id.
 */
public final class IndexVersions {
  /** The bucket mask that selects every design document. */
  public static final long ALL_BUCKETS = -1;

  private static final String DATABASE_PROPERTY =
      DatabaseProperty.INDEXES_VERSION.getPropertyName();
  private static final String BUCKET_PREFIX =
      DatabaseProperty.SETTING_VERSION.getPropertyName() + "indexes/";

  /** With a bucket mask in hex: the id in a fence, which no design document has. */
  private static final String FENCE_PREFIX = "#";

  private static final int BUCKETS_PER_GROUP = 16;

  private IndexVersions() {}

  /** Returns the mask of the buckets of {@code designId}, which has one in each group. */
  public static long computeBucketMask(DatabaseInfo database, String designId) {
    long hash = database.computeKey(designId.getBytes(UTF_8)).low();
    long mask = 0;
    for (int offset = 0; offset < Long.SIZE; offset += BUCKETS_PER_GROUP) {
      mask |= 1L << (offset + (hash >>> offset & (BUCKETS_PER_GROUP - 1)));
    }
    return mask;
  }

  /** Returns a command that changes no index, and raises the versions of {@code bucketMask}. */
  static SetIndexes createFence(long databaseId, long bucketMask) {
    String id = bucketMask == ALL_BUCKETS ? "" : FENCE_PREFIX + Long.toHexString(bucketMask);
    return new SetIndexes(databaseId, id, List.of(), Long.MAX_VALUE);
  }

  /** Returns the properties after {@code command}. Throws status 409 if that is outdated. */
  static Map<String, String> raiseVersions(
      ClusterMetadata state, DatabaseInfo database, SetIndexes command) {
    List<String> names = listPropertyNames(state, database, command.designDocumentId());
    if (getVersion(database, DATABASE_PROPERTY) > command.readVersion()
        || names.stream().allMatch(name -> getVersion(database, name) > command.readVersion())) {
      throw DatabaseException.createConflict();
    }
    SortedMap<String, String> properties = new TreeMap<>(database.properties());
    names.forEach(name -> properties.put(name, Long.toString(state.version() + 1)));
    return Collections.unmodifiableSortedMap(properties);
  }

  private static List<String> listPropertyNames(
      ClusterMetadata state, DatabaseInfo database, String id) {
    if (id.isEmpty() || !state.hasFeatureLevel(FeatureLevels.LEVEL_6)) {
      return List.of(DATABASE_PROPERTY);
    }
    long bucketMask =
        id.startsWith(FENCE_PREFIX)
            ? Long.parseUnsignedLong(id.substring(FENCE_PREFIX.length()), 16)
            : computeBucketMask(database, id);
    return IntStream.range(0, Long.SIZE)
        .filter(index -> (bucketMask >>> index & 1) != 0)
        .mapToObj(index -> BUCKET_PREFIX + index)
        .toList();
  }

  private static long getVersion(DatabaseInfo database, String propertyName) {
    return Long.parseLong(database.properties().getOrDefault(propertyName, "0"));
  }
}
