package io.purgedb.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.DocumentSizes;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.ShardSplit;
import io.purgedb.runtime.Futures;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Sends the documents of a backup to a restore, with several requests in flight. It skips the
 * covers, rules and hidden documents, which the restore has received with the registry. Not
 * thread-safe.
 */
public final class DocumentUploader implements FrameSink {
  /** The requests that store the chunks of one document, whose restored key is {@code ownerKey}. */
  private record ChunkUploads(
      DocumentKey ownerKey,
      CompletableFuture<LongSet> neededIds,
      Map<Long, Chunks.Hash> hashesByFormerId,
      List<CompletableFuture<?>> requests) {}

  private record PendingRequest(CompletableFuture<?> result, long sizeBytes) {}

  /** Larger requests reduce the number in flight, which bounds the memory of an upload. */
  private static final long MEAN_REQUEST_BYTES = 1 << 20;

  private final RestoreSink sink;
  private final ShardSplit split;
  private final int maxRequestCount;
  private final LongConsumer progressListener;
  private final Map<DocumentKey, ChunkUploads> uploadsByOwner = new HashMap<>();
  private final ArrayDeque<PendingRequest> requests = new ArrayDeque<>();
  private long pendingBytes;
  private long entryCount;

  /** {@code progressListener} receives the number of entries of each request. */
  public DocumentUploader(
      RestoreSink sink, ShardSplit split, int maxRequestCount, LongConsumer progressListener) {
    this.sink = sink;
    this.split = split;
    this.maxRequestCount = maxRequestCount;
    this.progressListener = progressListener;
  }

  @Override
  public void acceptFrame(TransferFrame frame) throws IOException, InterruptedException {
    waitForRequests(maxRequestCount - 1);
    switch (frame) {
      case TransferFrame.States(List<Document> states) -> {
        addRequest(
            storeDocuments(split.convertStates(states)),
            states.stream().mapToLong(DocumentSizes::estimateEncodedBytes).sum());
        addEntries(states.size());
      }
      case TransferFrame.OwnerStart(Document owner) -> beginOwner(owner);
      case TransferFrame.Chunk(DocumentKey owner, byte[] bytes) -> uploadChunk(owner, bytes);
      case TransferFrame.OwnerEnd(Document owner) -> endOwner(owner);
      case TransferFrame.Rules _ -> {}
      case TransferFrame.LeafMarkers _ ->
          throw new IOException("the backup has the leaf markers of a registry export");
    }
  }

  /** Waits for all requests, and returns the number of entries in the frames. */
  public long finishUpload() throws IOException, InterruptedException {
    waitForRequests(0);
    return entryCount;
  }

  private void waitForRequests(int remainingCount) throws IOException, InterruptedException {
    while (requests.size() > remainingCount
        || pendingBytes > maxRequestCount * MEAN_REQUEST_BYTES) {
      PendingRequest oldest = requests.remove();
      sink.getWaiter().waitForResult(oldest.result);
      pendingBytes -= oldest.sizeBytes;
    }
  }

  private void addRequest(CompletableFuture<?> result, long sizeBytes) {
    requests.add(new PendingRequest(result, sizeBytes));
    pendingBytes += sizeBytes;
  }

  private void beginOwner(Document owner) {
    Document converted = split.convertState(owner).getFirst();
    CompletableFuture<LongSet> neededIds =
        sink.findNeededChunks(converted).thenApply(LongOpenHashSet::new);
    addRequest(neededIds, DocumentSizes.estimateEncodedBytes(owner));
    uploadsByOwner.put(
        owner.key(),
        new ChunkUploads(converted.key(), neededIds, new HashMap<>(), new ArrayList<>()));
  }

  private void uploadChunk(DocumentKey owner, byte[] bytes) {
    ChunkUploads uploads = Objects.requireNonNull(uploadsByOwner.get(owner));
    long formerId = Chunks.computeHash(owner, bytes).id();
    if (!uploads.ownerKey().equals(owner)) {
      uploads.hashesByFormerId().put(formerId, Chunks.computeHash(uploads.ownerKey(), bytes));
    }
    CompletableFuture<?> request =
        uploads
            .neededIds()
            .thenCompose(
                ids ->
                    ids.contains(formerId)
                        ? sink.storeChunk(uploads.ownerKey(), bytes)
                        : completedFuture(null));
    uploads.requests().add(request);
    addRequest(request, bytes.length);
  }

  private void endOwner(Document owner) {
    ChunkUploads uploads = Objects.requireNonNull(uploadsByOwner.remove(owner.key()));
    Document converted =
        uploads.ownerKey().equals(owner.key())
            ? owner
            : ShardSplit.replaceChunkHashes(
                split.convertState(owner).getFirst(), uploads.hashesByFormerId());
    addRequest(
        Futures.awaitAll(uploads.requests()).thenCompose(_ -> storeDocuments(List.of(converted))),
        DocumentSizes.estimateEncodedBytes(owner));
    addEntries(1);
  }

  private CompletableFuture<?> storeDocuments(List<Document> states) {
    return sink.storeDocuments(
        states.stream()
            .filter(state -> !state.leaves().isEmpty() && !HiddenIds.isHidden(state.id()))
            .toList());
  }

  private void addEntries(int count) {
    entryCount += count;
    progressListener.accept(count);
  }
}
