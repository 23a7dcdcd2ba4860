package io.purgedb.index.segment;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.segment.SegmentExport.Chunk;
import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Writes the chunks of a {@link SegmentExport} to a new file, which it erases after a failure. */
final class SegmentDownload {
  private final IndexResources resources;
  private final Analyzer analyzer;
  private final IndexDirectory directory;
  private final Path path;
  private final Supplier<CompletableFuture<Chunk>> readChunk;
  private final CompletableFuture<Segment> result = new CompletableFuture<>();

  /** The offloaded tasks use these one after another. */
  private @Nullable FileHandle file;

  private long sizeBytes;

  SegmentDownload(
      IndexResources resources,
      Analyzer analyzer,
      IndexDirectory directory,
      Path path,
      Supplier<CompletableFuture<Chunk>> readChunk) {
    this.resources = resources;
    this.analyzer = analyzer;
    this.directory = directory;
    this.path = path;
    this.readChunk = readChunk;
  }

  /** Completes with the synced segment, or fails when no file remains. */
  CompletableFuture<Segment> start(Chunk firstChunk) {
    storeChunk(firstChunk);
    return result;
  }

  private void storeChunk(Chunk chunk) {
    CompletableFuture<?> step =
        chunk.isLast()
            ? resources.loop.offload(() -> finishFile(chunk)).thenAccept(result::complete)
            : resources
                .loop
                .offload(() -> writeChunk(chunk))
                .thenCompose(_ -> readChunk.get())
                .thenAccept(this::storeChunk);
    step.exceptionally(
        failure -> {
          resources
              .loop
              .offload(this::eraseFile)
              .whenComplete((_, _) -> result.completeExceptionally(failure));
          return null;
        });
  }

  private FileHandle writeChunk(Chunk chunk) throws IOException {
    file = file == null ? directory.createFile(path) : file;
    file.write(ByteBuffer.wrap(chunk.bytes()), sizeBytes);
    sizeBytes += chunk.bytes().length;
    return file;
  }

  private Segment finishFile(Chunk lastChunk) throws IOException {
    try (FileHandle written = writeChunk(lastChunk)) {
      file = null;
      written.sync();
    }
    file = resources.fileCache.openMapped(path, sizeBytes);
    return Segment.readFrom(path, file, analyzer);
  }

  private Path eraseFile() throws IOException {
    IOUtils.closeQuietly(file);
    directory.eraseFile(path);
    return path;
  }
}
