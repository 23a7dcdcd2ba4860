package io.purgedb.coordinator.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Waits until the running orders of a database have purged their stored ids and selectors. Those
 * may equal the ids of a saved order, which no longer has any to compare. Use it on the first
 * worker's loop.
 */
final class OrderBarrier {
  /** The orders whose document exists, and the shards of the documents of all unfinished orders. */
  private record Listing(Set<String> storedIds, BitSet shards) {}

  /** The callers that preceded the listing {@code listingNumber}. */
  private record Waiter(long listingNumber, BitSet shards, CompletableFuture<BitSet> result) {}

  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The delay between two listings is this multiple of the duration of the first. */
  private static final int DELAY_PER_DURATION = 9;

  private static final int PAGE_SIZE = 1024;

  private final EventLoop loop;
  private final OrderRecords records;

  /** Oldest first. A listing is running or scheduled while there is one. */
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  /** For each stored order, the number of the first listing that had it. */
  private final Map<String, Long> listingNumbersByOrderId = new HashMap<>();

  private long listingCount;

  OrderBarrier(EventLoop loop, OrderRecords records) {
    this.loop = loop;
    this.records = records;
  }

  /**
   * Completes once the document of each order that was stored before the call is purged. Fails with
   * status 404 if the database is deleted.
   *
   * @return the shards whose files may still hold such a document
   */
  CompletableFuture<BitSet> awaitOrders() {
    if (waiters.isEmpty()) {
      loop.execute(WorkClass.QUERY, this::runNextListing);
    }
    if (waiters.isEmpty() || waiters.getLast().listingNumber < listingCount) {
      waiters.add(new Waiter(listingCount, new BitSet(), new CompletableFuture<>()));
    }
    return waiters.getLast().result;
  }

  private void runNextListing() {
    runListing(listingCount++);
  }

  private void runListing(long number) {
    long startNanos = loop.getNanos();
    completedFuture(records.database())
        .thenApply(records.queries().getMetadata().getCurrent()::getCurrentState)
        .thenCompose(_ -> readPages(null, new Listing(new HashSet<>(), new BitSet())))
        .whenCompleteAsync(
            (listing, failure) -> {
              long delayNanos =
                  Math.clamp(
                      DELAY_PER_DURATION * (loop.getNanos() - startNanos),
                      MIN_DELAY_NANOS,
                      MAX_DELAY_NANOS);
              if (failure == null) {
                applyListing(number, listing);
                if (!waiters.isEmpty()) {
                  loop.schedule(WorkClass.QUERY, delayNanos, this::runNextListing);
                }
              } else if (DatabaseException.hasStatus(failure, 404)) {
                waiters.forEach(waiter -> waiter.result.completeExceptionally(failure));
                waiters.clear();
              } else {
                loop.schedule(WorkClass.QUERY, delayNanos, () -> runListing(number));
              }
            },
            loop);
  }

  /**
   * A waiter needs two listings. One is no snapshot, so it can miss both documents of an order that
   * is replacing its own with the marker.
   */
  private void applyListing(long number, Listing listing) {
    listingNumbersByOrderId.keySet().retainAll(listing.storedIds);
    listing.storedIds.forEach(orderId -> listingNumbersByOrderId.putIfAbsent(orderId, number));
    waiters.reversed().stream()
        .takeWhile(waiter -> waiter.listingNumber >= number - 1)
        .forEach(waiter -> waiter.shards.or(listing.shards));
    long firstBlockedNumber = listingNumbersByOrderId.values().stream().reduce(number, Math::min);
    while (!waiters.isEmpty() && waiters.getFirst().listingNumber < firstBlockedNumber) {
      Waiter waiter = waiters.removeFirst();
      waiter.result.complete(waiter.shards);
    }
  }

  private CompletableFuture<Listing> readPages(@Nullable String beforeId, Listing listing) {
    return records
        .listOpenDocuments(beforeId, PAGE_SIZE)
        .thenCompose(
            documents -> {
              for (OrderRecords.OpenDocument document : documents) {
                listing.shards.set(records.getOrderShard(document.orderId()));
                if (document.isOrder()) {
                  listing.storedIds.add(document.orderId());
                }
              }
              return documents.size() < PAGE_SIZE
                  ? completedFuture(listing)
                  : readPages(documents.getLast().orderId(), listing);
            });
  }
}
