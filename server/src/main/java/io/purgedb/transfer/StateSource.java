package io.purgedb.transfer;

import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.shard.StateScan;
import java.io.IOException;

/** Reads a serving database. Each method blocks, and reports a status as {@link ApiException}. */
public interface StateSource {
  StateScan.Page readPage(int shardIndex, StateScan.Request request)
      throws IOException, InterruptedException;

  /** Does not compare the bytes with their checksum. */
  byte[] readUncheckedChunk(DocumentKey owner, long chunkId)
      throws IOException, InterruptedException;

  /** Repeats {@code operation} after status 503, for a limited time. */
  <T> T callWithRetries(BlockingOperation<T> operation) throws IOException, InterruptedException;

  /** Fails with status 503 if a purge has erased the chunk. */
  default byte[] readChunk(Document owner, long chunkId) throws IOException, InterruptedException {
    byte[] bytes = readUncheckedChunk(owner.key(), chunkId);
    if (!Chunks.matchesLeaves(owner, chunkId, bytes)) {
      throw new IOException(
          "A chunk of an attachment does not match its checksum. Run the backup through another node.");
    }
    return bytes;
  }
}
