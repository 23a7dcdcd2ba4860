package io.purgedb.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.ShardStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.zip.CRC32C;

/** Reads stored documents in small batches, each in an event loop task of its own. */
final class RecordReader {
  /** Receives the documents of the keys from {@code firstIndex} on. The next batch awaits it. */
  @FunctionalInterface
  interface BatchHandler {
    CompletableFuture<?> handleBatch(int firstIndex, List<Document> documents);
  }

  private static final int MAX_BATCH_COUNT = 128;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_UNCACHED_COUNT = 16;

  private final EventLoop loop;
  private final ShardStore copy;
  private final ByteBuf buffer = Unpooled.buffer();
  private final CRC32C checksum = new CRC32C();

  RecordReader(EventLoop loop, ShardStore copy) {
    this.loop = loop;
    this.copy = copy;
  }

  CompletableFuture<Void> readDocuments(List<DocumentKey> keys, BatchHandler handler) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    readBatch(keys, 0, handler, result);
    return result;
  }

  CompletableFuture<long[]> readFingerprints(List<DocumentKey> keys) {
    long[] fingerprints = new long[keys.size()];
    return readDocuments(
            keys,
            (firstIndex, documents) -> {
              for (int index = 0; index < documents.size(); index++) {
                fingerprints[firstIndex + index] = computeFingerprint(documents.get(index));
              }
              return completedFuture(true);
            })
        .thenApply(_ -> fingerprints);
  }

  /** Returns the checksum of the covers above that of the whole state, including every body. */
  long computeFingerprint(Document document) {
    // Copies may differ in chunks that no leaf uses.
    if (Chunks.isChunkDocumentId(document.id())) {
      return computeFingerprint(Document.createAbsent(document.key()));
    }
    DocumentCodec.writeCovers(buffer.clear(), document.covers());
    long coversChecksum = computeBufferChecksum();
    DocumentCodec.writeDocument(buffer.clear(), document);
    return coversChecksum << Integer.SIZE | computeBufferChecksum();
  }

  static boolean haveEqualCovers(long fingerprint, long otherFingerprint) {
    return (fingerprint ^ otherFingerprint) >>> Integer.SIZE == 0;
  }

  private long computeBufferChecksum() {
    checksum.reset();
    checksum.update(buffer.array(), buffer.arrayOffset(), buffer.writerIndex());
    return checksum.getValue();
  }

  private void readBatch(
      List<DocumentKey> keys,
      int firstIndex,
      BatchHandler handler,
      CompletableFuture<Void> result) {
    if (firstIndex == keys.size()) {
      result.complete(null);
      return;
    }
    List<CompletableFuture<Document>> loads = new ArrayList<>();
    int uncachedCount = 0;
    long sizeBytes = 0;
    while (firstIndex + loads.size() < keys.size()
        && loads.size() < MAX_BATCH_COUNT
        && uncachedCount < MAX_UNCACHED_COUNT
        && sizeBytes < MAX_BATCH_BYTES) {
      CompletableFuture<Document> load = copy.load(keys.get(firstIndex + loads.size()), true);
      loads.add(load);
      if (load.state() == Future.State.SUCCESS) {
        sizeBytes += load.resultNow().getContentSizeBytes();
      } else {
        uncachedCount++;
      }
    }
    Futures.collectAll(loads)
        .thenCompose(documents -> handler.handleBatch(firstIndex, documents))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else {
                // Unlike a queued task, a timer lets the loop poll its sockets first.
                loop.schedule(0, () -> readBatch(keys, firstIndex + loads.size(), handler, result));
              }
            });
  }
}
