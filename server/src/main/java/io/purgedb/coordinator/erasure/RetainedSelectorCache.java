package io.purgedb.coordinator.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.suppression.LateLeafPurger;
import io.purgedb.coordinator.suppression.RetainedSelectors;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Shares one listing of a database's open orders among many writes. An order is stored before its
 * fence number is allocated, so a listing stays complete for the numbers that preceded it.
 */
final class RetainedSelectorCache implements RetainedSelectors {
  private record Listing(
      int maxFenceNumber, long startNanos, CompletableFuture<List<String>> orderIds) {}

  /** After this time, a new listing drops the orders that have finished. */
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final Function<DatabaseInfo, OrderRecords> recordsFactory;
  private final Map<Long, Listing> listingsByDatabaseId = new HashMap<>();

  RetainedSelectorCache(EventLoop loop, Function<DatabaseInfo, OrderRecords> recordsFactory) {
    this.loop = loop;
    this.recordsFactory = recordsFactory;
  }

  @Override
  public CompletableFuture<List<LateLeafPurger.Search>> listSearches(
      DatabaseInfo database, int maxFenceNumber) {
    OrderRecords records = recordsFactory.apply(database);
    return completedFuture(records)
        .thenComposeAsync(_ -> listOrderIds(records, maxFenceNumber), loop)
        .thenCompose(
            orderIds -> Futures.collectAll(orderIds.stream().map(records::readSearch).toList()))
        .thenApply(searches -> searches.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<List<String>> listOrderIds(OrderRecords records, int maxFenceNumber) {
    Listing listing = listingsByDatabaseId.get(records.database().id());
    if (listing == null || listing.maxFenceNumber < maxFenceNumber || needsRefresh(listing)) {
      listing =
          new Listing(
              maxFenceNumber,
              loop.getNanos(),
              records.findOrdersWithSelector(null, new ArrayList<>()));
      listingsByDatabaseId.put(records.database().id(), listing);
    }
    return listing.orderIds;
  }

  private boolean needsRefresh(Listing listing) {
    return switch (listing.orderIds.state()) {
      case RUNNING -> false;
      case FAILED, CANCELLED -> true;
      case SUCCESS ->
          !listing.orderIds.resultNow().isEmpty()
              && loop.getNanos() - listing.startNanos > REFRESH_INTERVAL_NANOS;
    };
  }
}
