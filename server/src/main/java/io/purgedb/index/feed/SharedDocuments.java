package io.purgedb.index.feed;

import io.purgedb.index.segment.IndexConsumer.Batch;
import io.purgedb.model.Document;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one index's batch, for the next batch of the copy's other indexes. They are
 * found by the update sequence that each index's own scan yields. An update or a purge gives its
 * key a new sequence, so no former state can be found after it.
 */
final class SharedDocuments {
  /**
   * The sequence of its last change, or {@code Long.MAX_VALUE} if it reached the end of the
   * changes.
   */
  final long endSequence;

  final boolean isOffloaded;

  /** Completes when the read of the batch has succeeded or failed. */
  final CompletableFuture<Void> loaded = new CompletableFuture<>();

  private final Long2ObjectMap<Document> documentsBySequence = new Long2ObjectOpenHashMap<>();

  SharedDocuments(BatchReader reader, boolean isOffloaded) {
    this.endSequence = reader.isComplete() ? Long.MAX_VALUE : reader.getEndSequence();
    this.isOffloaded = isOffloaded;
  }

  /** {@code batch} is null after a failure, which each index then meets in its own read. */
  void finishLoad(@Nullable Batch batch) {
    for (int index = 0; batch != null && index < batch.documents().size(); index++) {
      documentsBySequence.put(
          batch.reindexedSequences().getLong(index), batch.documents().get(index));
    }
    loaded.complete(null);
  }

  @Nullable Document findDocument(long sequence) {
    return documentsBySequence.get(sequence);
  }
}
