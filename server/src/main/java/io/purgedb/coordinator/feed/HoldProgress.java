package io.purgedb.coordinator.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.UnblockedVersions;
import io.purgedb.rule.LegalHold;
import io.purgedb.shard.BlockedIdsEvaluator.Position;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a consumer has learned of the holds that block reads. It names each by a fingerprint.
 *
 * @param holdsVersion the version of the holds at which all were announced, or -1
 * @param unblockedVersion the last release of which the consumer was told
 * @param announced the holds whose documents it has received as blocked
 * @param listed the holds whose documents it is receiving
 * @param positions the progress of {@code listed} in each unfinished shard
 */
record HoldProgress(
    long holdsVersion,
    long unblockedVersion,
    List<Long> announced,
    List<Long> listed,
    List<Position> positions) {
  /** The next batch announces every hold, and reports a release. */
  static final HoldProgress UNKNOWN = new HoldProgress(-1, -1, List.of(), List.of(), List.of());

  /** Returns the progress of a consumer without documents. */
  static HoldProgress createCurrent(DatabaseInfo database) {
    return new HoldProgress(
        database.getHolds().getVersion(),
        UnblockedVersions.getVersion(database, null),
        List.copyOf(mapNamesByFingerprint(database).keySet()),
        List.of(),
        List.of());
  }

  /**
   * Starts to list the new holds of {@code database}, unless a listing runs. It forgets the holds
   * that {@code database} lacks even if that metadata is older, because a batch then ignores them.
   */
  HoldProgress applyHolds(DatabaseInfo database, BitSet shards) {
    long version = database.getHolds().getVersion();
    long lastRelease = UnblockedVersions.getVersion(database, null);
    if (version == holdsVersion) {
      return new HoldProgress(version, lastRelease, announced, listed, positions);
    }
    Set<Long> current = mapNamesByFingerprint(database).keySet();
    List<Long> kept = announced.stream().filter(current::contains).toList();
    List<Long> continued = listed.stream().filter(current::contains).toList();
    if (!continued.isEmpty()) {
      return new HoldProgress(-1, lastRelease, kept, continued, positions);
    }
    List<Long> added = current.stream().filter(hold -> !kept.contains(hold)).toList();
    return added.isEmpty() || shards.isEmpty()
        ? createCurrent(database)
        : new HoldProgress(
            -1,
            lastRelease,
            kept,
            added,
            shards.stream().mapToObj(shard -> new Position(shard, null)).toList());
  }

  List<String> listHoldNames(DatabaseInfo database) {
    Map<Long, String> names = mapNamesByFingerprint(database);
    names.keySet().retainAll(listed);
    return List.copyOf(names.values());
  }

  HoldProgress advanceTo(List<Position> next) {
    return next.isEmpty()
        ? new HoldProgress(
            -1,
            unblockedVersion,
            Stream.concat(announced.stream(), listed.stream()).toList(),
            List.of(),
            next)
        : new HoldProgress(-1, unblockedVersion, announced, listed, next);
  }

  private static Map<Long, String> mapNamesByFingerprint(DatabaseInfo database) {
    Map<Long, String> names = new LinkedHashMap<>();
    for (LegalHold hold : database.getHolds().listBlockingHolds()) {
      byte[] json = hold.withMatchedCount(0).formatJson().getBytes(UTF_8);
      names.put(database.computeKey(json).low(), hold.name());
    }
    return names;
  }
}
