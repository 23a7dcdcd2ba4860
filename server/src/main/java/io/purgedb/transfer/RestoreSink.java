package io.purgedb.transfer;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The staging database of a restore that accepts documents. Thread-safe. Each request is
 * idempotent, and is repeated after status 503 for a limited time.
 */
public interface RestoreSink {
  /** Returns the chunks of those leaves of {@code owner} that {@link #storeDocuments} stores. */
  CompletableFuture<long[]> findNeededChunks(Document owner);

  CompletableFuture<?> storeChunk(DocumentKey owner, byte[] bytes);

  /**
   * The chunks of {@code documents} must be stored. An empty list shows that the client is alive.
   */
  CompletableFuture<?> storeDocuments(List<Document> documents);

  Waiter getWaiter();
}
