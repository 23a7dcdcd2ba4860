package io.purgedb.index.feed;

import io.purgedb.index.segment.IndexResources;
import io.purgedb.model.Document;
import io.purgedb.runtime.scheduler.WorkClass;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The documents that bulk writes have just stored in one copy, so that its indexes need not read
 * them back. They are found by update sequence. An update or a purge gives its key a new one, so a
 * scan never finds a former state. See journal/batch-path.md.
 */
final class WrittenDocuments {
  /** A larger document costs far more to index than to read. */
  private static final int MAX_CONTENT_BYTES = 16 << 10;

  /** The objects of a document with one leaf. */
  private static final int OBJECT_BYTES = 400;

  /** A document is dropped after one to two such periods, so that it does not outlive its purge. */
  private static final long EXPIRY_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final IndexResources resources;
  private final Long2ObjectLinkedOpenHashMap<Document> documentsBySequence =
      new Long2ObjectLinkedOpenHashMap<>(0);
  private boolean isExpiryScheduled;

  WrittenDocuments(IndexResources resources) {
    this.resources = resources;
  }

  /** The worker's oldest documents stay if its budget is full, because they are indexed first. */
  void offerDocument(long sequence, Document document) {
    if (document.leaves().size() != 1
        || !document.covers().isEmpty()
        || document.getContentSizeBytes() > MAX_CONTENT_BYTES
        || resources.writtenDocumentBytes >= resources.config.bufferBudgetBytes() / 4) {
      return;
    }
    documentsBySequence.put(sequence, document);
    resources.writtenDocumentBytes += estimateSizeBytes(document);
    if (!isExpiryScheduled) {
      scheduleExpiry();
    }
  }

  private void scheduleExpiry() {
    isExpiryScheduled = !documentsBySequence.isEmpty();
    if (!isExpiryScheduled) {
      documentsBySequence.trim();
      return;
    }
    long lastSequence = documentsBySequence.lastLongKey();
    resources.loop.schedule(
        WorkClass.MAINTENANCE,
        EXPIRY_PERIOD_NANOS,
        () -> {
          removeThrough(lastSequence);
          scheduleExpiry();
        });
  }

  @Nullable Document findDocument(long sequence) {
    return documentsBySequence.get(sequence);
  }

  void removeThrough(long sequence) {
    while (!documentsBySequence.isEmpty() && documentsBySequence.firstLongKey() <= sequence) {
      resources.writtenDocumentBytes -= estimateSizeBytes(documentsBySequence.removeFirst());
    }
  }

  private static long estimateSizeBytes(Document document) {
    return (long) OBJECT_BYTES + document.getContentSizeBytes();
  }
}
