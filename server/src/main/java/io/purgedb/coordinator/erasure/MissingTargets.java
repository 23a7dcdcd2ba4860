package io.purgedb.coordinator.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DiscardedHistory;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.rule.HoldSet;
import io.purgedb.rule.LegalHold;
import io.purgedb.runtime.Futures;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Gatherers;

/**
 * Finds the retained targets of an order whose held revisions the database lacks, as after the
 * restore of an earlier backup. No copy refuses their purge, which would remove them from every
 * later backup. Thread-safe.
 */
final class MissingTargets {
  /** A read returns the bodies of the document. */
  private static final int MAX_CONCURRENT_READ_COUNT = 16;

  /** {@code idHashes} is sorted, and empty for a hold by content or partition. */
  private record NamedHold(String name, long[] idHashes) {}

  private final OrderResources resources;
  private final OrderRecords records;
  private final OrderRecord order;
  private final HoldSet currentHolds;
  private final List<NamedHold> holds;
  private final Map<DocumentKey, List<String>> holdNamesByMissingKey =
      new ConcurrentSkipListMap<>();
  private final Set<Long> foundIdHashes = ConcurrentHashMap.newKeySet();

  MissingTargets(OrderResources resources, OrderRecords records, OrderRecord order) {
    this.resources = resources;
    this.records = records;
    this.order = order;
    currentHolds = records.getCurrentDatabase().getHolds();
    holds =
        currentHolds.listHolds().stream()
            .filter(hold -> mayCoverTarget(hold, order))
            .map(MissingTargets::decodeHold)
            .toList();
  }

  /**
   * The record names each hold that preceded {@code order} and covers a target. It cannot name a
   * later hold of a missing target, such as the replacement of a named one.
   */
  private static boolean mayCoverTarget(LegalHold hold, OrderRecord order) {
    List<String> names = order.getRetention().holdNames();
    return names.contains(hold.name())
        || (!names.isEmpty()
            && Instant.parse(hold.createdAt()).toEpochMilli()
                >= OrderIds.getEpochMillis(order.getId()));
  }

  private static NamedHold decodeHold(LegalHold hold) {
    return new NamedHold(hold.name(), hold.scope().decodeIdHashes());
  }

  /** Returns {@code keys} without those that a hold may cover in a backup. */
  CompletableFuture<List<DocumentKey>> removeMissingKeys(List<DocumentKey> keys) {
    if (holds.isEmpty()) {
      return completedFuture(keys);
    }
    return Futures.runInSequence(
            keys.stream().gather(Gatherers.windowFixed(MAX_CONCURRENT_READ_COUNT)).toList(),
            group ->
                Futures.awaitAll(
                    group.stream()
                        .map(
                            key ->
                                resources
                                    .rules()
                                    .readTarget(records.database().getShard(key), key)
                                    .thenAccept(this::classifyState))
                        .toList()))
        .thenApply(
            _ -> keys.stream().filter(key -> !holdNamesByMissingKey.containsKey(key)).toList());
  }

  /** A target of which no hold names the id may have been purged since its own hold ended. */
  private void classifyState(Document state) {
    long idHash = state.key().low();
    List<String> names =
        holds.stream()
            .filter(
                hold ->
                    hold.idHashes.length == 0
                        ? !state.leaves().isEmpty() || !DiscardedHistory.hasPurges(state.covers())
                        : Arrays.binarySearch(hold.idHashes, idHash) >= 0)
            .map(NamedHold::name)
            .toList();
    if (names.isEmpty()
        || !DiscardedHistory.lacksLatestLeaf(state)
        || currentHolds.coversDocument(state)
        || state.covers().orderIds().contains(order.getRuleId())) {
      foundIdHashes.add(idHash);
    } else {
      holdNamesByMissingKey.put(state.key(), names);
    }
  }

  /**
   * Returns the removed keys of the targets that were found under another key. After a reshard, a
   * target has each key that its id can have. Call it after every shard's {@link
   * #removeMissingKeys}.
   */
  List<DocumentKey> listUnusedKeys() {
    return holdNamesByMissingKey.keySet().stream()
        .filter(key -> foundIdHashes.contains(key.low()))
        .toList();
  }

  /**
   * Returns the names of the holds of each missing target. Call it like {@link #listUnusedKeys}.
   */
  Map<DocumentKey, List<String>> collectHoldNames() {
    Set<Long> countedIdHashes = new HashSet<>(foundIdHashes);
    Map<DocumentKey, List<String>> holdNamesByKey = new TreeMap<>(holdNamesByMissingKey);
    holdNamesByKey.keySet().removeIf(key -> !countedIdHashes.add(key.low()));
    return holdNamesByKey;
  }
}
