package io.purgedb.coordinator.find;

import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The keys of the rows that a sorted query will read again, and return in one batch. */
final class DeferredRows {
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** The size that a smaller document counts as, which limits a batch to 8,192 rows. */
  private static final int MIN_ROW_BYTES = 512;

  private final List<DocumentKey> keys = new ArrayList<>();
  private long sizeBytes;

  void addRow(Document document) {
    keys.add(document.key());
    sizeBytes += getRowBytes(document);
  }

  List<DocumentKey> getKeys() {
    return keys;
  }

  boolean fitsInBatch() {
    return sizeBytes <= MAX_BATCH_BYTES;
  }

  /** Returns the latest row of each document of {@code feed}, or empty if they exceed a batch. */
  static CompletableFuture<Optional<Collection<Document>>> readDocuments(ChangeFeed feed) {
    return readRemaining(feed, new HashMap<>());
  }

  private static CompletableFuture<Optional<Collection<Document>>> readRemaining(
      ChangeFeed feed, Map<DocumentKey, Document> documents) {
    if (documents.values().stream().mapToLong(DeferredRows::getRowBytes).sum() > MAX_BATCH_BYTES) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    if (feed.isFinished()) {
      return CompletableFuture.completedFuture(Optional.of(documents.values()));
    }
    return feed.readBatch()
        .thenCompose(
            rows -> {
              rows.forEach(row -> documents.put(row.document().key(), row.document()));
              return readRemaining(feed, documents);
            });
  }

  private static long getRowBytes(Document document) {
    return Math.max(MIN_ROW_BYTES, document.id().length + document.getContentSizeBytes());
  }
}
