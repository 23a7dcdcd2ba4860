package io.purgedb.rule;

import io.purgedb.model.DocumentKey;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The targets of an order that a legal hold may cover. The order's rule never drops their leaves.
 * Each is purged by an edit instead, which the copies refuse until its holds are released.
 *
 * @param keys distinct, and ordered by {@link Routing#hashId}
 * @param outlastsRelease whether each target refuses writes until its purge, even if the rule is
 *     RELEASED. The purge covers every revision that the target has by then
 * @param missingIdHashes the targets whose held revision a restored database has lacked; see {@link
 *     MissingTargetRules}
 */
public record DeferredTargets(
    List<DocumentKey> keys, boolean outlastsRelease, Set<Long> missingIdHashes) {
  public static final DeferredTargets NONE = new DeferredTargets(List.of(), false);

  /** Encodes {@code outlastsRelease}. Release 0.5.0 takes it for a target without a document. */
  private static final DocumentKey OUTLASTS_RELEASE_KEY = new DocumentKey(0, 0);

  /** With the id hash of a target, encodes one of {@code missingIdHashes} in the same way. */
  private static final long MARKER_HIGH = 0;

  private static final Comparator<DocumentKey> ID_HASH_ORDER =
      Comparator.comparingLong(DocumentKey::low);
  private static final Comparator<DocumentKey> KEY_ORDER =
      ID_HASH_ORDER.thenComparing(Comparator.naturalOrder());

  public DeferredTargets(List<DocumentKey> keys, boolean outlastsRelease) {
    this(keys, outlastsRelease, Set.of());
  }

  public static DeferredTargets fromKeys(Stream<DocumentKey> keys) {
    return NONE.withKeys(keys);
  }

  /** Returns {@code keys} as missing targets. */
  public static DeferredTargets createMissing(List<DocumentKey> keys) {
    return new DeferredTargets(List.of(), true, collectIdHashes(keys.stream()))
        .withKeys(keys.stream());
  }

  /** {@code keys} is a result of {@link #listEncodedKeys}. */
  static DeferredTargets decodeKeys(List<DocumentKey> keys) {
    Set<Long> targetIdHashes =
        collectIdHashes(keys.stream().filter(key -> key.high() != MARKER_HIGH));
    Predicate<DocumentKey> isMissingMarker =
        key -> key.high() == MARKER_HIGH && targetIdHashes.contains(key.low());
    return new DeferredTargets(
            List.of(),
            keys.contains(OUTLASTS_RELEASE_KEY),
            collectIdHashes(keys.stream().filter(isMissingMarker)))
        .withKeys(
            keys.stream()
                .filter(key -> !key.equals(OUTLASTS_RELEASE_KEY) && !isMissingMarker.test(key)));
  }

  List<DocumentKey> listEncodedKeys() {
    return countEncodedKeys() == keys.size()
        ? keys
        : sortKeys(
            Stream.concat(
                keys.stream(),
                Stream.concat(
                    Stream.ofNullable(outlastsRelease ? OUTLASTS_RELEASE_KEY : null),
                    missingIdHashes.stream().map(idHash -> new DocumentKey(MARKER_HIGH, idHash)))));
  }

  int countEncodedKeys() {
    return keys.size() + (outlastsRelease ? 1 : 0) + missingIdHashes.size();
  }

  public DeferredTargets withKeys(Stream<DocumentKey> newKeys) {
    List<DocumentKey> sortedKeys = sortKeys(newKeys);
    return sortedKeys.isEmpty()
        ? NONE
        : new DeferredTargets(
            sortedKeys,
            outlastsRelease,
            collectIdHashes(
                sortedKeys.stream().filter(key -> missingIdHashes.contains(key.low()))));
  }

  private static Set<Long> collectIdHashes(Stream<DocumentKey> keys) {
    return keys.map(DocumentKey::low).collect(Collectors.toUnmodifiableSet());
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
            && missingIdHashes.containsAll(other.missingIdHashes)
            && other.keys.stream()
                .allMatch(key -> Collections.binarySearch(keys, key, KEY_ORDER) >= 0)
        ? this
        : new DeferredTargets(
            sortKeys(Stream.concat(keys.stream(), other.keys.stream())),
            outlastsRelease || other.outlastsRelease,
            Stream.concat(missingIdHashes.stream(), other.missingIdHashes.stream())
                .collect(Collectors.toUnmodifiableSet()));
  }
}
