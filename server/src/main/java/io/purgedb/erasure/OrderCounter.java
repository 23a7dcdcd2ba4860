package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.job.MonotonicDocument;
import io.purgedb.coordinator.query.QueryService;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Stores the latest {@link OrderPosition} in a hidden document that backups omit. Thread-safe. */
public record OrderCounter(DatabaseInfo database, QueryService queries) {
  private static final String DOCUMENT_NAME = "job/order_position";
  private static final MonotonicDocument.Format<Long> FORMAT =
      new MonotonicDocument.Format<>(
          AdminJson.MAPPER.constructType(Long.class),
          body -> AdminJson.MAPPER.readValue(body, Long.class),
          Math::max);

  /** Returns a position that includes every order that was saved before the call. */
  public CompletableFuture<OrderPosition> readPosition() {
    return openDocument()
        .readValue()
        .thenApply(
            sequence ->
                new OrderPosition(queries.computeInstanceStartTime(database), sequence.orElse(0L)));
  }

  /**
   * Saves a position above every one that was read before the call. Concurrent calls may share it.
   * Returns nothing unless the database is partitioned, because only partitions have devices.
   */
  CompletableFuture<Optional<OrderPosition>> raisePosition() {
    if (!database.isPartitioned()) {
      return completedFuture(Optional.empty());
    }
    return readPosition()
        .thenApply(current -> new OrderPosition(current.databaseInstance(), current.sequence() + 1))
        .thenCompose(
            next ->
                openDocument()
                    .updateValue(stored -> Math.max(stored.orElse(0L), next.sequence()))
                    .thenApply(_ -> Optional.of(next)));
  }

  private MonotonicDocument<Long> openDocument() {
    return new MonotonicDocument<>(queries.getDocumentService(), database, DOCUMENT_NAME, FORMAT);
  }
}
