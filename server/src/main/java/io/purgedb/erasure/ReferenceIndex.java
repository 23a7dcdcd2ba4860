package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.selector.NfcTrees;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds receipts by their reference without reading the others. It keeps a hash of the reference of
 * each erased order that it has read, which never changes. Each search still lists the ids of all
 * orders, so it misses none that another node has stored. Thread-safe.
 */
final class ReferenceIndex {
  private record OrderKey(long databaseId, String orderId) {}

  private static final int PAGE_ID_COUNT = 4096;

  /** If a page has more orders to read, one scan with bodies costs less than their lookups. */
  private static final int MAX_LOOKUP_COUNT = 256;

  /** At about 130 bytes each. */
  private static final int MAX_ENTRY_COUNT = 250_000;

  private final Map<OrderKey, Integer> hashesByOrder = new ConcurrentHashMap<>();

  /** As {@link OrderRecords#findOrders}, for a {@code filter} with {@code reference}. */
  CompletableFuture<List<OrderRecord>> findOrders(
      OrderRecords records,
      @Nullable String beforeId,
      String reference,
      ReceiptFilter filter,
      int limit,
      List<OrderRecord> matches) {
    return records
        .listOrderIds(beforeId, PAGE_ID_COUNT)
        .thenCompose(ids -> readCandidates(records, beforeId, ids, computeHash(reference)))
        .thenCompose(
            page -> {
              page.orders().forEach(order -> addOrder(records, order));
              records.addMatches(page, filter, limit, matches);
              return page.orderIds().isEmpty() || matches.size() == limit
                  ? completedFuture(matches)
                  : findOrders(
                      records, page.orderIds().getLast(), reference, filter, limit, matches);
            });
  }

  private CompletableFuture<OrderRecords.Page> readCandidates(
      OrderRecords records, @Nullable String beforeId, List<String> orderIds, int hash) {
    long databaseId = records.database().id();
    List<String> candidateIds =
        orderIds.stream()
            .filter(id -> hashesByOrder.getOrDefault(new OrderKey(databaseId, id), hash) == hash)
            .toList();
    return candidateIds.size() > MAX_LOOKUP_COUNT
        ? records.readPage(beforeId, PAGE_ID_COUNT)
        : records
            .readRecords(candidateIds)
            .thenApply(page -> new OrderRecords.Page(orderIds, page.orders()));
  }

  private void addOrder(OrderRecords records, OrderRecord order) {
    if (Receipt.describeOrder(order).state() != Receipt.State.ERASED) {
      return;
    }
    if (hashesByOrder.size() >= MAX_ENTRY_COUNT) {
      hashesByOrder.clear();
    }
    hashesByOrder.put(
        new OrderKey(records.database().id(), order.getId()),
        computeHash(order.submission().reference()));
  }

  private static int computeHash(String reference) {
    return NfcTrees.normalizeText(reference).hashCode();
  }
}
