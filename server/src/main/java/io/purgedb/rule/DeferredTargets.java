package io.purgedb.rule;

import io.purgedb.model.DocumentKey;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The targets of an order that a legal hold may cover. The order's rule never drops their leaves.
 * Each is purged by an edit instead, which the copies refuse until its holds are released.
 *
 * @param keys distinct, and ordered by {@link Routing#hashId}
 * @param outlastsRelease whether each target refuses writes until its purge, even if the rule is
 *     RELEASED. The purge covers every revision that the target has by then
 * @param hasMissingTarget whether a restored database has lacked the held revision of one; see
 *     {@link MissingTargetRules}. It needs feature level 6
 */
public record DeferredTargets(
    List<DocumentKey> keys, boolean outlastsRelease, boolean hasMissingTarget) {
  public static final DeferredTargets NONE = new DeferredTargets(List.of(), false);

  /** Encodes {@code outlastsRelease}. Release 0.5.0 takes it for a target without a document. */
  private static final DocumentKey OUTLASTS_RELEASE_KEY = new DocumentKey(0, 0);

  /** Encodes {@code hasMissingTarget} in the same way. */
  private static final DocumentKey MISSING_TARGET_KEY = new DocumentKey(0, 1);

  private static final Comparator<DocumentKey> ID_HASH_ORDER =
      Comparator.comparingLong(DocumentKey::low);
  private static final Comparator<DocumentKey> KEY_ORDER =
      ID_HASH_ORDER.thenComparing(Comparator.naturalOrder());

  public DeferredTargets(List<DocumentKey> keys, boolean outlastsRelease) {
    this(keys, outlastsRelease, false);
  }

  public static DeferredTargets fromKeys(Stream<DocumentKey> keys) {
    return NONE.withKeys(keys);
  }

  /** {@code keys} is a result of {@link #listEncodedKeys}. */
  static DeferredTargets decodeKeys(List<DocumentKey> keys) {
    return new DeferredTargets(
            List.of(), keys.contains(OUTLASTS_RELEASE_KEY), keys.contains(MISSING_TARGET_KEY))
        .withKeys(
            keys.stream()
                .filter(
                    key -> !key.equals(OUTLASTS_RELEASE_KEY) && !key.equals(MISSING_TARGET_KEY)));
  }

  List<DocumentKey> listEncodedKeys() {
    return outlastsRelease || hasMissingTarget
        ? sortKeys(
            Stream.concat(
                keys.stream(),
                Stream.concat(
                    Stream.ofNullable(outlastsRelease ? OUTLASTS_RELEASE_KEY : null),
                    Stream.ofNullable(hasMissingTarget ? MISSING_TARGET_KEY : null))))
        : keys;
  }

  int countEncodedKeys() {
    return keys.size() + (outlastsRelease ? 1 : 0) + (hasMissingTarget ? 1 : 0);
  }

  public DeferredTargets withKeys(Stream<DocumentKey> newKeys) {
    List<DocumentKey> sortedKeys = sortKeys(newKeys);
    return sortedKeys.isEmpty()
        ? NONE
        : new DeferredTargets(sortedKeys, outlastsRelease, hasMissingTarget);
  }

  /** Returns the targets that belong to one of {@code shardCount} shards. */
  public DeferredTargets selectShard(int shardIndex, int shardCount) {
    return withKeys(keys.stream().filter(key -> key.getShardIndex(shardCount) == shardIndex));
  }

  private static List<DocumentKey> sortKeys(Stream<DocumentKey> keys) {
    return keys.distinct().sorted(KEY_ORDER).toList();
  }

  public boolean isEmpty() {
    return keys.isEmpty();
  }

  boolean containsIdHash(long idHash) {
    return Collections.binarySearch(keys, new DocumentKey(0, idHash), ID_HASH_ORDER) >= 0;
  }

  DeferredTargets mergeTargets(DeferredTargets other) {
    return (outlastsRelease || !other.outlastsRelease)
            && (hasMissingTarget || !other.hasMissingTarget)
            && other.keys.stream()
                .allMatch(key -> Collections.binarySearch(keys, key, KEY_ORDER) >= 0)
        ? this
        : new DeferredTargets(
            sortKeys(Stream.concat(keys.stream(), other.keys.stream())),
            outlastsRelease || other.outlastsRelease,
            hasMissingTarget || other.hasMissingTarget);
  }
}
