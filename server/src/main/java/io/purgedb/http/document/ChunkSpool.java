package io.purgedb.http.document;

import io.purgedb.coordinator.document.DeferredChunks;
import io.purgedb.http.document.SpoolDirectory.SpoolFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Holds the deferred chunks of a streamed upload in a {@link SpoolFile}, created on first use. */
final class ChunkSpool implements DeferredChunks.Spool {
  private final SpoolDirectory directory;
  private final Queue<Integer> chunkLengths = new ArrayDeque<>();
  private volatile @Nullable SpoolFile file;
  private @Nullable InputStream input;

  private ChunkSpool(SpoolDirectory directory) {
    this.directory = directory;
  }

  /**
   * Runs {@code write}, releases its chunks if it fails, and closes the file of the deferred ones.
   */
  static <T> CompletableFuture<T> runUpload(
      SpoolDirectory directory, Function<DeferredChunks, CompletableFuture<T>> write) {
    ChunkSpool spool = new ChunkSpool(directory);
    DeferredChunks deferred = new DeferredChunks(spool);
    return deferred
        .releaseOnFailure(write.apply(deferred))
        .whenComplete(
            (_, _) -> {
              SpoolFile usedFile = spool.file;
              if (usedFile != null) {
                UploadStream.startThread(() -> closeFile(usedFile));
              }
            });
  }

  @Override
  public synchronized void appendChunk(byte[] bytes) {
    try {
      if (file == null) {
        file = directory.createFile();
      }
      file.appendBytes(bytes, bytes.length);
      chunkLengths.add(bytes.length);
    } catch (IOException exception) {
      throw SpoolDirectory.createIoError(exception);
    }
  }

  @Override
  public CompletableFuture<Void> appendChunkAsync(byte[] bytes) {
    return CompletableFuture.runAsync(() -> appendChunk(bytes), UploadStream::startThread);
  }

  @Override
  public CompletableFuture<byte[]> takeChunk() {
    return CompletableFuture.supplyAsync(this::readChunk, UploadStream::startThread);
  }

  private synchronized byte[] readChunk() {
    if (file == null || chunkLengths.isEmpty()) {
      return new byte[0];
    }
    try {
      if (input == null) {
        input = file.readFrom(0);
      }
      return input.readNBytes(chunkLengths.remove());
    } catch (IOException exception) {
      throw SpoolDirectory.createIoError(exception);
    }
  }

  private static void closeFile(SpoolFile usedFile) {
    try {
      usedFile.close();
    } catch (IOException exception) {
      throw SpoolDirectory.createIoError(exception);
    }
  }
}
