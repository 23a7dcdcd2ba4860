package io.purgedb.http.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.RepeatedWriteDetector;
import io.purgedb.http.Request;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.RuleId;
import java.util.concurrent.CompletableFuture;

/** Refuses the release of an order while a device could then store an erased document again. */
public record ReleaseGuard(
    ErasureService erasures, ReceiptExporter exporter, RepeatedWriteDetector detector) {
  private static final String REMEDY =
      " To release the order anyway, pass the parameter `confirm=true`, or --confirm to erase.";

  /** Fails with status 409 unless the release is safe, or {@code request} confirms it. */
  CompletableFuture<?> checkRelease(Request request, String orderId) {
    if (request.getParameters().getBoolean("confirm", false)) {
      return completedFuture(null);
    }
    DatabaseInfo database = request.getDatabase();
    return erasures
        .readReceiptForRelease(database, orderId)
        .thenCompose(
            receipt ->
                receipt.standing() ? checkDevices(database, receipt) : completedFuture(null));
  }

  private CompletableFuture<Void> checkDevices(DatabaseInfo database, Receipt receipt) {
    return (database.isPartitioned()
            ? exporter.countUnconfirmedDevices(database, receipt)
            : completedFuture(0L))
        .thenCompose(
            deviceCount -> {
              if (deviceCount > 0) {
                throw DatabaseException.createConflict(
                    "Devices may still hold the documents: `unconfirmed_device_count` is "
                        + deviceCount
                        + "."
                        + REMEDY);
              }
              return detector.detectRepetition(database, RuleId.parseId(receipt.id()));
            })
        .thenAccept(
            isRepeated -> {
              if (isRepeated) {
                throw DatabaseException.createConflict(
                    "A client still repeats a write that the order refuses." + REMEDY);
              }
            });
  }
}
