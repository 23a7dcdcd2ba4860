package io.purgedb.rule;

import io.purgedb.model.DocumentKey;
import io.purgedb.model.HeldLeaf;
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
 * @param heldLeaves the leaves of targets that a hold covered, sorted and distinct. They need
 *     feature level 7
 */
public record DeferredTargets(
    List<DocumentKey> keys,
    boolean outlastsRelease,
    Set<Long> missingIdHashes,
    List<HeldLeaf> heldLeaves) {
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
    this(keys, outlastsRelease, Set.of(), List.of());
  }

  public static DeferredTargets fromKeys(Stream<DocumentKey> keys) {
    return NONE.withKeys(keys);
  }

  /** Returns {@code keys} as missing targets. */
  public static DeferredTargets createMissing(List<DocumentKey> keys) {
    return new DeferredTargets(List.of(), true, collectIdHashes(keys.stream()), List.of())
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
            collectIdHashes(keys.stream().filter(isMissingMarker)),
            List.of())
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

  /** Returns a number that each change by {@link #mergeTargets} raises. */
  int countEntries() {
    return countEncodedKeys() + heldLeaves.size();
  }

  private int countEncodedKeys() {
    return keys.size() + (outlastsRelease ? 1 : 0) + missingIdHashes.size();
  }

  public DeferredTargets withKeys(Stream<DocumentKey> newKeys) {
    List<DocumentKey> sortedKeys = sortKeys(newKeys);
    return sortedKeys.isEmpty()
        ? NONE
        : new DeferredTargets(
            sortedKeys,
            outlastsRelease,
            collectIdHashes(sortedKeys.stream().filter(key -> missingIdHashes.contains(key.low()))),
            heldLeaves.stream().filter(leaf -> containsIdHash(sortedKeys, leaf.idHash())).toList());
  }

  /** {@code newLeaves} must belong to the targets. */
  public DeferredTargets withHeldLeaves(Stream<HeldLeaf> newLeaves) {
    return new DeferredTargets(
        keys, outlastsRelease, missingIdHashes, newLeaves.distinct().sorted().toList());
  }

  /** Returns no leaf for a target that was deferred below feature level 7. */
  public List<HeldLeaf> findHeldLeaves(long idHash) {
    int startIndex = -Collections.binarySearch(heldLeaves, new HeldLeaf(idHash, -1, 0)) - 1;
    int endIndex = startIndex;
    while (endIndex < heldLeaves.size() && heldLeaves.get(endIndex).idHash() == idHash) {
      endIndex++;
    }
    return heldLeaves.subList(startIndex, endIndex);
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

  public boolean containsIdHash(long idHash) {
    return containsIdHash(keys, idHash);
  }

  private static boolean containsIdHash(List<DocumentKey> sortedKeys, long idHash) {
    return Collections.binarySearch(sortedKeys, new DocumentKey(0, idHash), ID_HASH_ORDER) >= 0;
  }

  DeferredTargets mergeTargets(DeferredTargets other) {
    return (outlastsRelease || !other.outlastsRelease)
            && missingIdHashes.containsAll(other.missingIdHashes)
            && other.heldLeaves.stream()
                .allMatch(leaf -> Collections.binarySearch(heldLeaves, leaf) >= 0)
            && other.keys.stream()
                .allMatch(key -> Collections.binarySearch(keys, key, KEY_ORDER) >= 0)
        ? this
        : new DeferredTargets(
            sortKeys(Stream.concat(keys.stream(), other.keys.stream())),
            outlastsRelease || other.outlastsRelease,
            Stream.concat(missingIdHashes.stream(), other.missingIdHashes.stream())
                .collect(Collectors.toUnmodifiableSet()),
            Stream.concat(heldLeaves.stream(), other.heldLeaves.stream())
                .distinct()
                .sorted()
                .toList());
  }
}
