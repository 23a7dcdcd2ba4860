package io.purgedb.index.segment;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.segment.IndexConsumer.Commit;
import io.purgedb.index.segment.IndexDirectory.Manifest;
import io.purgedb.index.segment.SegmentExport.Chunk;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.io.FileHandle;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import it.unimi.dsi.fastutil.objects.ReferenceSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The life cycle of one index's files. A released segment is erased or reused only after a manifest
 * without it is durable and every read that may use it has finished.
 */
final class SegmentFiles {
  /** The state that the last commit left. */
  record Snapshot(Map<Integer, Commit> commits, List<Segment> segments, List<Path> allPaths) {}

  private final IndexResources resources;
  private final Analyzer analyzer;
  private final IndexDirectory directory;
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final Map<Path, FileHandle> openFiles = new LinkedHashMap<>();
  private final ReferenceSet<CompletableFuture<?>> runningTasks =
      new ReferenceLinkedOpenHashSet<>();
  private final ReferenceSet<CompletableFuture<?>> runningReads =
      new ReferenceLinkedOpenHashSet<>();
  private final Set<Path> releasedPaths = new LinkedHashSet<>();
  private final SpareFiles spareFiles = new SpareFiles();

  /**
   * The builds in spare files, which hold their former content until the build ends, and the
   * imports, whose files are no part of the index yet.
   */
  private final ReferenceSet<CompletableFuture<?>> unlistedFileTasks =
      new ReferenceLinkedOpenHashSet<>();

  private List<Path> committedPaths = List.of();
  private long committedBytes;
  private long nextSegmentNumber;

  SegmentFiles(IndexResources resources, Analyzer analyzer, Path path) {
    this.analyzer = analyzer;
    this.resources = resources;
    this.directory = new IndexDirectory(resources.fileSystem, path);
  }

  Path getPath() {
    return directory.path();
  }

  boolean isClosed() {
    return isClosed.get();
  }

  /** Opens the committed segments and releases all others. */
  CompletableFuture<Snapshot> openSnapshot() {
    return resources.fileTasks.submitTask(
        () ->
            trackTask(
                offloadIfOpen(this::readSnapshot)
                    .thenApply(
                        snapshot -> {
                          snapshot.segments().forEach(this::registerSegment);
                          committedPaths = listPaths(snapshot.segments());
                          for (Path path : snapshot.allPaths()) {
                            long number = IndexDirectory.getSegmentNumber(path);
                            nextSegmentNumber = Math.max(nextSegmentNumber, number + 1);
                            if (!committedPaths.contains(path)) {
                              releasedPaths.add(path);
                            }
                          }
                          return snapshot;
                        })));
  }

  private Snapshot readSnapshot() throws IOException {
    List<FileHandle> files = new ArrayList<>();
    try {
      List<Path> allPaths = directory.listSegments();
      Manifest manifest = directory.readManifest();
      List<Segment> segments = new ArrayList<>();
      for (Path path : manifest == null ? List.<Path>of() : manifest.segmentPaths()) {
        files.add(resources.fileCache.openMapped(path, directory.readSizeBytes(path)));
        segments.add(Segment.readFrom(path, files.getLast(), analyzer));
      }
      return new Snapshot(manifest == null ? Map.of() : manifest.commits(), segments, allPaths);
    } catch (IOException exception) {
      files.forEach(IOUtils::closeQuietly);
      throw new CorruptIndexException(getPath(), "cannot open: " + exception, exception);
    }
  }

  CompletableFuture<Segment> buildSegment(SegmentBuilder builder, int documentCount) {
    Path path = directory.getSegmentPath(nextSegmentNumber++);
    if (resources.fileSystem.isEncrypting()) {
      releasedPaths.addAll(spareFiles.removeAll());
    }
    Path sparePath = spareFiles.takeFile(documentCount);
    CompletableFuture<Segment> build =
        trackTask(
            offloadIfOpen(() -> writeSegment(builder, path, sparePath))
                .whenComplete(
                    (segment, failure) -> {
                      if (failure == null) {
                        registerSegment(segment);
                      } else {
                        releasedPaths.add(path);
                        if (sparePath != null) {
                          releasedPaths.add(sparePath);
                        }
                        // The disk may be full.
                        releasedPaths.addAll(spareFiles.removeAll());
                      }
                    }));
    return sparePath == null ? build : trackIn(unlistedFileTasks, build);
  }

  /**
   * Stores the chunks from {@code firstChunk} on. {@code readChunk} must fail once this is closed.
   */
  CompletableFuture<Segment> downloadSegment(
      Chunk firstChunk, Supplier<CompletableFuture<Chunk>> readChunk) {
    Path path = directory.getSegmentPath(nextSegmentNumber++);
    return trackTask(
        new SegmentDownload(resources, analyzer, directory, path, readChunk)
            .start(firstChunk)
            .whenComplete(
                (segment, failure) -> {
                  if (failure == null) {
                    registerSegment(segment);
                  } else {
                    releasedPaths.add(path);
                  }
                }));
  }

  /**
   * Makes {@link #releaseSpareFiles} wait until {@code installation} has used or released its file.
   */
  <T> CompletableFuture<T> trackImport(CompletableFuture<T> installation) {
    return trackIn(unlistedFileTasks, installation);
  }

  /** Releases a segment that no manifest names. The next commit erases it. */
  void discardSegment(Segment segment) {
    releasedPaths.add(segment.path);
  }

  private Segment writeSegment(SegmentBuilder builder, Path path, @Nullable Path sparePath)
      throws IOException {
    try {
      if (sparePath != null) {
        resources.fileSystem.rename(sparePath, path);
      }
      byte[] metadata;
      long sizeBytes;
      try (FileHandle file = directory.createFile(path)) {
        metadata = builder.build(file, resources.config.blockSizeBytes(), isClosed);
        sizeBytes = file.getSize();
      }
      return new Segment(
          path,
          resources.fileCache.openMapped(path, sizeBytes),
          sizeBytes,
          Segment.getVersion(analyzer),
          metadata);
    } catch (IOException exception) {
      // Free the space at once: on a full disk, no commit would succeed to release the file.
      directory.eraseFile(path);
      throw exception;
    }
  }

  /** Offloads a task that reads segments which are not released at the call. */
  <T> CompletableFuture<T> offloadRead(Callable<T> task) {
    return trackRead(trackTask(offloadIfOpen(task)));
  }

  /** Makes {@link #awaitReads} wait for {@code read}. */
  <T> CompletableFuture<T> trackRead(CompletableFuture<T> read) {
    return trackIn(runningReads, read);
  }

  /** Completes when the reads that are running have finished. */
  CompletableFuture<Void> awaitReads() {
    return awaitAll(runningReads);
  }

  void releaseSegment(Segment segment) {
    segment.cache.close();
    releasedPaths.add(segment.path);
    // The destruction of a key needs no zeros, and a key must not encrypt a second content.
    if (!resources.fileSystem.isEncrypting()) {
      spareFiles.offerFile(segment, committedBytes);
    }
  }

  /** Completes when the next commit will erase the content of all segments released so far. */
  CompletableFuture<Void> releaseSpareFiles() {
    releasedPaths.addAll(spareFiles.removeAll());
    return awaitAll(unlistedFileTasks);
  }

  long getSpareBytes() {
    return spareFiles.getSizeBytes();
  }

  boolean hasReleasedFiles() {
    return !releasedPaths.isEmpty();
  }

  boolean differsFromCommit(List<Segment> segments) {
    return hasReleasedFiles() || !committedPaths.equals(listPaths(segments));
  }

  /**
   * Writes the manifest after {@code copySync}, then erases or retains the files released before
   * the call.
   */
  CompletableFuture<Void> commit(
      Map<Integer, Commit> commits, List<Segment> segments, CompletableFuture<Void> copySync) {
    Manifest manifest = new Manifest(commits, listPaths(segments));
    boolean hasNewSegments = !committedPaths.containsAll(manifest.segmentPaths());
    committedBytes = segments.stream().mapToLong(segment -> segment.sizeBytes).sum();
    List<Path> erasedPaths = List.copyOf(releasedPaths);
    CompletableFuture<Void> reads = awaitReads();
    Callable<@Nullable Void> writeTask =
        () -> {
          directory.writeManifest(manifest, hasNewSegments);
          return null;
        };
    return copySync
        .thenCompose(
            ignored -> resources.fileTasks.submitTask(() -> trackTask(offloadIfOpen(writeTask))))
        .thenRun(() -> committedPaths = manifest.segmentPaths())
        .thenCompose(ignored -> reads)
        .thenCompose(ignored -> eraseReleased(erasedPaths));
  }

  private CompletableFuture<Void> eraseReleased(List<Path> paths) {
    if (paths.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (isClosed()) {
      return CompletableFuture.failedFuture(new IndexClosedException());
    }
    List<FileHandle> files =
        paths.stream().map(openFiles::remove).filter(Objects::nonNull).toList();
    List<Path> erasedPaths = paths.stream().filter(path -> !spareFiles.isPending(path)).toList();
    return trackTask(
            resources.loop.offload(
                () -> {
                  files.forEach(IOUtils::closeQuietly);
                  for (Path path : erasedPaths) {
                    directory.eraseFile(path);
                  }
                  return paths;
                }))
        .thenRun(
            () -> {
              for (Path path : paths) {
                if (erasedPaths.contains(path) || spareFiles.tryMakeAvailable(path)) {
                  releasedPaths.remove(path);
                }
              }
            });
  }

  /** Cancels segment builds, waits for all tasks and closes the files. */
  CompletableFuture<Void> close() {
    isClosed.set(true);
    return awaitAll(runningTasks)
        .thenCompose(
            ignored -> {
              List<FileHandle> files = List.copyOf(openFiles.values());
              return resources.loop.offload(
                  () -> {
                    files.forEach(IOUtils::closeQuietly);
                    return files;
                  });
            })
        .thenRun(openFiles::clear);
  }

  private void registerSegment(Segment segment) {
    openFiles.put(segment.path, segment.file);
    segment.cache = resources.regionCache.addSegment();
  }

  private <T> CompletableFuture<T> offloadIfOpen(Callable<T> task) {
    return isClosed()
        ? CompletableFuture.failedFuture(new IndexClosedException())
        : resources.loop.offload(task);
  }

  private <T> CompletableFuture<T> trackTask(CompletableFuture<T> task) {
    return trackIn(runningTasks, task);
  }

  @SuppressWarnings("UndefinedEquals") // A ReferenceSet compares by identity.
  private static <T> CompletableFuture<T> trackIn(
      ReferenceSet<CompletableFuture<?>> tasks, CompletableFuture<T> task) {
    tasks.add(task);
    return task.whenComplete((value, failure) -> tasks.remove(task));
  }

  private static CompletableFuture<Void> awaitAll(ReferenceSet<CompletableFuture<?>> tasks) {
    return Futures.awaitAll(tasks).exceptionally(failure -> null);
  }

  private static List<Path> listPaths(List<Segment> segments) {
    return segments.stream().map(segment -> segment.path).toList();
  }
}
