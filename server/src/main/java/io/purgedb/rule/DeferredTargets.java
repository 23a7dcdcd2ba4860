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
 */
public record DeferredTargets(List<DocumentKey> keys) {
  public static final DeferredTargets NONE = new DeferredTargets(List.of());
  private static final Comparator<DocumentKey> ID_HASH_ORDER =
      Comparator.comparingLong(DocumentKey::low);

  public static DeferredTargets fromKeys(Stream<DocumentKey> keys) {
    return new DeferredTargets(
        keys.distinct().sorted(ID_HASH_ORDER.thenComparing(Comparator.naturalOrder())).toList());
  }

  public boolean isEmpty() {
    return keys.isEmpty();
  }

  boolean containsIdHash(long idHash) {
    return Collections.binarySearch(keys, new DocumentKey(0, idHash), ID_HASH_ORDER) >= 0;
  }

  DeferredTargets mergeTargets(DeferredTargets other) {
    return other.isEmpty() || equals(other)
        ? this
        : fromKeys(Stream.concat(keys.stream(), other.keys.stream()));
  }
}
