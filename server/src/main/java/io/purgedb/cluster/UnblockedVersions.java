package io.purgedb.cluster;

import io.purgedb.model.Partition;
import io.purgedb.rule.LegalHold;
import io.purgedb.rule.Rule;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The metadata versions at which holds stopped blocking reads. A feed omits the changes of a
 * blocked document, so a position from before such a version is void.
 */
public final class UnblockedVersions {
  private static final String PREFIX =
      DatabaseProperty.SETTING_VERSION.getPropertyName() + "unblocked/";

  /** The release of any hold. */
  private static final String ANY_PROPERTY = PREFIX + "any";

  /** Bounds the number of properties. The partitions of one bucket restart together. */
  private static final int BUCKET_COUNT = 256;

  private UnblockedVersions() {}

  /**
   * Returns the last release that concerns {@code partition}, or the database if that is null; or
   * 0.
   */
  public static long getVersion(DatabaseInfo database, @Nullable Partition partition) {
    long version = readProperty(database, ANY_PROPERTY);
    return partition == null || version == 0
        ? version
        : Math.max(
            readProperty(database, formatName(Rule.ALL_PARTITIONS)),
            readProperty(database, formatName(database.getHolds().hashPartition(partition))));
  }

  static void recordRelease(Map<String, String> properties, String holdJson, long version) {
    LegalHold hold;
    try {
      hold = LegalHold.parseJson(holdJson);
    } catch (JacksonException _) {
      // Voters must not fail on a stored value, and no feed ran under a malformed hold.
      return;
    }
    if (hold.blocksReads()) {
      properties.put(ANY_PROPERTY, Long.toString(version));
      properties.put(formatName(hold.scope().partitionHash()), Long.toString(version));
    }
  }

  private static String formatName(long partitionHash) {
    return PREFIX
        + (partitionHash == Rule.ALL_PARTITIONS
            ? "all"
            : Math.floorMod(partitionHash, BUCKET_COUNT));
  }

  private static long readProperty(DatabaseInfo database, String name) {
    return Long.parseLong(database.properties().getOrDefault(name, "0"));
  }
}
