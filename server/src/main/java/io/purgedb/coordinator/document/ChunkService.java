package io.purgedb.coordinator.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.replication.chunk.ChunkClaim;
import io.purgedb.replication.chunk.ChunkPermit;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Stores and reads the {@link io.purgedb.model.Chunks} of large attachments. Thread-safe. */
public interface ChunkService {
  /**
   * Makes a chunk available to a following edit of {@code owner}, which is a state that was read
   * before the upload. Returns false if {@code permit} does not satisfy the erasure rules. Fails
   * with status 503 if a purge has followed that state, and with 409 if {@code chunkId} is in use
   * for other bytes.
   */
  CompletableFuture<Boolean> storeChunk(
      DatabaseInfo database, Document owner, long chunkId, byte[] bytes, ChunkPermit permit);

  /**
   * Lets the copies erase the chunks of a failed write, unless another write or a leaf uses them.
   */
  CompletableFuture<Void> releaseChunks(DatabaseInfo database, DocumentKey owner, ChunkClaim claim);

  /**
   * Returns a chunk that passes {@code isExpected}, from a copy that may not know of a purge: check
   * the owner afterwards.
   */
  CompletableFuture<byte[]> readChunk(
      DatabaseInfo database, DocumentKey owner, long chunkId, Predicate<byte[]> isExpected);
}
