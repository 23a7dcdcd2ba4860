package io.purgedb.standby;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.model.DocumentKey;
import io.purgedb.rule.LegalHold;
import io.purgedb.shard.ShardPosition;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a standby had at its forced promotion. It tells the later changes of that database from the
 * unsent ones of its former primary.
 *
 * @param heads for each shard
 * @param propertyDigests the {@link #digestProperty} of each mirrored property, and the {@link
 *     #digestRevsLimit}
 */
record Promotion(List<ShardPosition> heads, Set<Long> propertyDigests) {
  static Promotion describeDatabase(DatabaseInfo database, List<ShardPosition> heads) {
    Set<Long> digests = new TreeSet<>();
    PeerProtocol.Settings.selectProperties(database)
        .forEach((name, value) -> digests.add(digestProperty(database, name, value)));
    digests.add(digestRevsLimit(database, database.revsLimit()));
    return new Promotion(heads, digests);
  }

  /** Release 0.5.0 recorded nothing, so every document and property may have changed. */
  static Promotion createUnknown(DatabaseInfo database) {
    return new Promotion(
        Collections.nCopies(database.getShardCount(), ShardPosition.INITIAL), Set.of());
  }

  boolean isUnknown() {
    return propertyDigests.isEmpty();
  }

  static long digestRevsLimit(DatabaseInfo database, int revsLimit) {
    return digestProperty(database, "_revs_limit", Integer.toString(revsLimit));
  }

  /** Omits the count of a legal hold, which may change after its placement. */
  static long digestProperty(DatabaseInfo database, String name, String value) {
    String text =
        name.startsWith(LegalHoldRules.PROPERTY_PREFIX)
            ? LegalHold.parseJson(value).withMatchedCount(0).formatJson()
            : value;
    return DocumentKey.compute(database.hashKey(), (name + "=" + text).getBytes(UTF_8)).low();
  }
}
