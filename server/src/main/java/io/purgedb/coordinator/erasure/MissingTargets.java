package io.purgedb.coordinator.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DiscardedHistory;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.rule.HoldSet;
import io.purgedb.rule.LegalHold;
import io.purgedb.runtime.Futures;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Gatherers;

/**
 * Finds the retained targets of an order that the database lacks, as after the restore of an
 * earlier backup. No copy refuses their purge, which would remove them from every later backup.
 * Thread-safe.
 */
final class MissingTargets {
  /** A read returns the bodies of the document. */
  private static final int MAX_CONCURRENT_READ_COUNT = 16;

  /** {@code idHashes} is sorted, and empty for a hold by content or partition. */
  private record NamedHold(String name, long[] idHashes) {}

  private final OrderResources resources;
  private final OrderRecords records;
  private final OrderRecord order;
  private final List<NamedHold> holds;
  private final Map<DocumentKey, List<String>> holdNamesByMissingKey =
      new ConcurrentSkipListMap<>();
  private final Set<Long> foundIdHashes = ConcurrentHashMap.newKeySet();

  MissingTargets(OrderResources resources, OrderRecords records, OrderRecord order) {
    this.resources = resources;
    this.records = records;
    this.order = order;
    HoldSet current = records.getCurrentDatabase().getHolds();
    holds =
        order.getRetention().holdNames().stream()
            .map(current::findHold)
            .filter(Objects::nonNull)
            .map(MissingTargets::decodeHold)
            .toList();
  }

  private static NamedHold decodeHold(LegalHold hold) {
    return new NamedHold(hold.name(), hold.scope().decodeIdHashes());
  }

  /** Returns {@code keys} without those that a hold in the order's record may cover in a backup. */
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
                        ? !DiscardedHistory.hasPurges(state.covers())
                        : Arrays.binarySearch(hold.idHashes, idHash) >= 0)
            .map(NamedHold::name)
            .toList();
    if (names.isEmpty()
        || !state.leaves().isEmpty()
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
