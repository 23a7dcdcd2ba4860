package io.purgedb.coordinator.document;

import io.purgedb.model.Chunks;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.replication.chunk.ChunkClaim;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of one write that wait at its coordinator. An erasure rule may read the digest of an
 * attachment, so a copy with rules stores no chunk before it has tested the complete write.
 * Thread-safe.
 */
public final class DeferredChunks {
  /** Holds chunks outside the heap, in a form that needs no erasure. */
  public interface Spool {
    /** May block. */
    void appendChunk(byte[] bytes);

    /** Runs {@link #appendChunk} on another thread. */
    CompletableFuture<Void> appendChunkAsync(byte[] bytes);

    /** Removes a chunk, or returns no bytes after the last one. */
    CompletableFuture<byte[]> takeChunk();
  }

  private final @Nullable Spool spool;
  private final Queue<byte[]> bufferedChunks = new ConcurrentLinkedQueue<>();
  private final Queue<Chunks.Hash> untestedHashes = new ConcurrentLinkedQueue<>();
  private final ChunkClaim claim = new ChunkClaim();
  private volatile Runnable releaseAction = () -> {};
  private volatile @Nullable Document owner;

  /** {@code spool} is null if the attachments are in memory anyway. */
  public DeferredChunks(@Nullable Spool spool) {
    this.spool = spool;
  }

  /** Returns the state that was read before the upload, or null while no chunk is deferred. */
  public @Nullable Document findOwner() {
    return owner;
  }

  /** Adds a chunk that was in flight, and that the copies refused. Never blocks. */
  public void addRefusedChunk(Document chunkOwner, byte[] bytes) {
    bufferedChunks.add(bytes);
    owner = chunkOwner;
  }

  /** Records a chunk that the copies have stored without a test of the write. */
  public void addUntestedChunk(Chunks.Hash hash) {
    untestedHashes.add(hash);
  }

  /**
   * Defers each {@link #addUntestedChunk untested chunk} that {@code reader} can still read. Call
   * it after a refusal, because the audit of the new rule erases them within a minute.
   */
  public CompletableFuture<Void> deferUntestedChunks(
      Function<Chunks.Hash, CompletableFuture<byte[]>> reader) {
    Chunks.Hash hash = untestedHashes.poll();
    if (hash == null) {
      return CompletableFuture.completedFuture(null);
    }
    return reader
        .apply(hash)
        .handle(
            (bytes, failure) -> {
              if (failure == null) {
                return appendChunkAsync(bytes).thenCompose(_ -> deferUntestedChunks(reader));
              }
              // The next call tries again, and the commit gets status 503 if no copy has the chunk.
              DatabaseException.requireStatus(failure, 503);
              untestedHashes.add(hash);
              return CompletableFuture.<Void>completedFuture(null);
            })
        .thenCompose(Function.identity());
  }

  private CompletableFuture<Void> appendChunkAsync(byte[] bytes) {
    if (spool != null) {
      return spool.appendChunkAsync(bytes);
    }
    bufferedChunks.add(bytes);
    return CompletableFuture.completedFuture(null);
  }

  /** Defers every later chunk, so that a write which fails before its admission stores none. */
  public void deferAllChunks(Document chunkOwner) {
    owner = chunkOwner;
  }

  /** Adds {@code bytes} and returns true if chunks are deferred. May block. */
  public boolean tryDeferChunk(byte[] bytes) {
    if (owner == null) {
      return false;
    }
    if (spool == null) {
      bufferedChunks.add(bytes);
    } else {
      spool.appendChunk(bytes);
    }
    return true;
  }

  /** Returns what identifies the chunks that this write has sent to the copies. */
  public ChunkClaim getClaim() {
    return claim;
  }

  /** Sets how {@link #releaseOnFailure} releases {@link #getClaim}. Precedes the first chunk. */
  public void setReleaseAction(Runnable action) {
    releaseAction = action;
  }

  /** Lets the copies erase the chunks that only {@code write} has stored, if it fails. */
  public <T> CompletableFuture<T> releaseOnFailure(CompletableFuture<T> write) {
    return write.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            releaseAction.run();
          }
        });
  }

  /** Removes any chunk, or returns no bytes after the last one. */
  public CompletableFuture<byte[]> takeChunk() {
    byte[] bytes = bufferedChunks.poll();
    return bytes == null && spool != null
        ? spool.takeChunk()
        : CompletableFuture.completedFuture(bytes == null ? new byte[0] : bytes);
  }
}
