package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.AdminJson;
import io.purgedb.coordinator.job.MonotonicDocument;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.concurrent.CompletableFuture;

/**
 * Lists the unfinished orders as jobs again, once after each accepted loss. That may have removed
 * the open documents of an order whose record is in another shard. Thread-safe.
 */
record LostJobSearch(OrderResources resources, OrderRecords records) {
  /** Precedes a loss marker after which all records were read. A peer has its own markers. */
  private static final String DOCUMENT_PREFIX = "job/searched_loss/";

  private static final MonotonicDocument.Format<Long> FORMAT =
      new MonotonicDocument.Format<>(
          AdminJson.MAPPER.constructType(Long.class),
          body -> AdminJson.MAPPER.readValue(body, Long.class),
          Math::max);

  private static final ReceiptFilter UNERASED =
      new ReceiptFilter(null, EnumSet.complementOf(EnumSet.of(Receipt.State.ERASED)));

  CompletableFuture<?> restoreLostJobs() {
    String marker = records.getLossMarker();
    if (marker == null) {
      return completedFuture(null);
    }
    long current = Long.parseLong(marker);
    MonotonicDocument<Long> document =
        new MonotonicDocument<>(
            records.documents(), records.database(), DOCUMENT_PREFIX + marker, FORMAT);
    return document
        .readValue()
        .thenCompose(
            searched ->
                searched.orElse(0L) >= current
                    ? completedFuture(current)
                    : markUnfinishedOrders()
                        .thenCompose(
                            _ ->
                                document.updateValue(
                                    stored -> Math.max(stored.orElse(0L), current))));
  }

  /** The marker of a finished order is purged, and stays so. */
  private CompletableFuture<?> markUnfinishedOrders() {
    return records
        .findOrders(null, UNERASED, Integer.MAX_VALUE, new ArrayList<>())
        .thenCompose(
            orders ->
                resources.mapRecords(
                    orders, order -> storeFailure(order).thenCompose(records::markUnfinished)));
  }

  /**
   * The job of a held order may wait for years, and a standby has no marker. The stored marker
   * stays, so that the job still restores a lost rule.
   */
  private CompletableFuture<OrderRecord> storeFailure(OrderRecord order) {
    return order.phase() instanceof OrderRecord.Saved
            && OrderFailures.LOSS_ACCEPTED.equals(order.outcome().error())
        ? records.updateRecord(
            order.getId(),
            stored ->
                stored.withOutcome(
                    stored.applyLossMarker(records.getLossMarkerSinceDemotion()).outcome()))
        : completedFuture(order);
  }
}
