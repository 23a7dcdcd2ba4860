package io.purgedb.coordinator.attachment;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.ChunkService;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Attachment;
import io.purgedb.model.Chunks;
import io.purgedb.model.Covers;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Revision;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a range of one attachment in batches. After it has fetched a batch, it reads the owner from
 * a quorum, so it returns nothing that it fetched after a purge of the revision was saved.
 */
public final class AttachmentDownload {
  /** The revision that the download requested, and the covers that its document had then. */
  record Origin(byte[] id, DocumentKey key, Covers covers, Revision revision) {}

  private final DocumentService documents;
  private final ChunkService chunks;
  private final DatabaseInfo database;
  private final Origin origin;
  private final Attachment.Location location;
  private final long endOffset;
  private long offset;

  AttachmentDownload(
      DocumentService documents,
      ChunkService chunks,
      DatabaseInfo database,
      Origin origin,
      Attachment.Location location,
      long startOffset,
      long endOffset) {
    this.documents = documents;
    this.chunks = chunks;
    this.database = database;
    this.origin = origin;
    this.location = location;
    this.offset = startOffset;
    this.endOffset = endOffset;
  }

  /** Returns the next bytes, or none at the end. Fails with status 404 after a purge. */
  public CompletableFuture<byte[]> readBatch() {
    long startOffset = offset;
    if (startOffset == endOffset) {
      return completedFuture(new byte[0]);
    }
    if (location instanceof Attachment.Inline(byte[] bytes)) {
      offset = endOffset;
      return completedFuture(Arrays.copyOfRange(bytes, (int) startOffset, (int) endOffset));
    }
    Attachment.Chunked chunked = (Attachment.Chunked) location;
    List<CompletableFuture<ByteBuf>> reads = new ArrayList<>();
    while (offset < endOffset && reads.size() < AttachmentService.WINDOW_CHUNK_COUNT) {
      int skippedCount = (int) (offset % chunked.chunkSizeBytes());
      int length = (int) Math.min(endOffset - offset, chunked.chunkSizeBytes() - skippedCount);
      int index = (int) (offset / chunked.chunkSizeBytes());
      reads.add(
          chunks
              .readChunk(
                  database,
                  origin.key(),
                  chunked.chunkIds()[index],
                  bytes -> chunked.hasHash(index, Chunks.computeHash(origin.key(), bytes)))
              .thenApply(bytes -> Unpooled.wrappedBuffer(bytes, skippedCount, length)));
      offset += length;
    }
    CompletableFuture<List<ByteBuf>> batch = Futures.collectAll(reads);
    // A purge also explains a missing chunk, and is then the error to report.
    return batch
        .handle((_, _) -> null)
        .thenCompose(_ -> documents.read(database, origin.id(), false))
        .thenAccept(this::checkNotPurged)
        .thenCompose(_ -> batch)
        .thenApply(
            slices -> ByteBufUtil.getBytes(Unpooled.wrappedBuffer(slices.toArray(ByteBuf[]::new))));
  }

  /** A download outlasts an update of its revision, but not an update and a purge. */
  private void checkNotPurged(Document owner) {
    if (owner.findLeaf(origin.revision()) == null && !owner.covers().equals(origin.covers())) {
      throw DatabaseException.createNotFound("missing");
    }
  }
}
