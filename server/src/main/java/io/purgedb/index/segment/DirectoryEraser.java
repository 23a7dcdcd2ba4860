package io.purgedb.index.segment;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Erases the directories of dropped indexes, and retries after I/O errors until it is closed. */
public final class DirectoryEraser {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryEraser.class);

  private final IndexResources resources;
  private final Map<Path, CompletableFuture<Void>> erasures = new LinkedHashMap<>();
  private CompletableFuture<Void> startupScan = CompletableFuture.completedFuture(null);
  private boolean isClosed;

  public DirectoryEraser(IndexResources resources) {
    this.resources = resources;
  }

  /** Erases the subdirectories of {@code parent} that an earlier process left behind. */
  public void eraseUnused(Path parent, Predicate<Path> isUsed) {
    startupScan =
        runWithRetries(() -> listIndexDirectories(resources.fileSystem, parent))
            .thenAccept(
                paths -> {
                  for (Path path : paths) {
                    if (!isClosed && !isUsed.test(path)) {
                      eraseDirectory(path, () -> CompletableFuture.completedFuture(null));
                    }
                  }
                });
    resources.haltOnFailure(startupScan);
  }

  /**
   * Returns the entries of {@code parent} that an index of any kind has created: their names start
   * with the id of a database or shard. That excludes the {@code lost+found} of a mount point.
   * Blocks.
   */
  public static List<Path> listIndexDirectories(FileSystem fileSystem, Path parent)
      throws IOException {
    return fileSystem.exists(parent)
        ? fileSystem.list(parent).stream()
            .filter(path -> path.getFileName().toString().matches("-?\\d+(\\.\\d+)?-.+"))
            .toList()
        : List.of();
  }

  /** Calls {@code closer} now, and erases {@code path} when its result completes. */
  public void eraseDirectory(Path path, Supplier<CompletableFuture<Void>> closer) {
    CompletableFuture<Void> closed = new CompletableFuture<>();
    Callable<List<Path>> task =
        () -> {
          new IndexDirectory(resources.fileSystem, path).eraseAll();
          return List.of();
        };
    CompletableFuture<Void> erasure =
        CompletableFuture.allOf(awaitErasure(path), closed)
            .thenCompose(ignored -> runWithRetries(task))
            .thenRun(() -> {});
    // Registered first, because closing runs callbacks that may wait for the erasure.
    erasures.put(path, erasure);
    resources.haltOnFailure(erasure.thenRun(() -> erasures.remove(path, erasure)));
    resources.haltOnFailure(closer.get().thenAccept(closed::complete));
  }

  public CompletableFuture<Void> awaitErasure(Path path) {
    return erasures.getOrDefault(path, CompletableFuture.completedFuture(null));
  }

  /** Completes when the directories dropped so far are erased, and fails if this was closed. */
  public CompletableFuture<Void> awaitAll() {
    return awaitTasks()
        .thenRun(
            () -> {
              if (isClosed) {
                throw DatabaseException.createUnavailable("the indexes were closed");
              }
            });
  }

  /** Completes when no task runs. The next start erases what is left. */
  public CompletableFuture<Void> close() {
    isClosed = true;
    return awaitTasks();
  }

  private CompletableFuture<Void> awaitTasks() {
    return startupScan.thenCompose(ignored -> Futures.awaitAll(erasures.values()));
  }

  private CompletableFuture<List<Path>> runWithRetries(Callable<List<Path>> task) {
    return resources
        .fileTasks
        .<List<Path>>submitTask(
            () ->
                isClosed
                    ? CompletableFuture.completedFuture(List.of())
                    : resources.loop.offload(task))
        .exceptionallyCompose(
            failure -> {
              if (!(DatabaseException.unwrap(failure) instanceof IOException cause)) {
                return CompletableFuture.failedFuture(failure);
              }
              LOGGER.warn("Erasing index files will be retried after {}", cause.toString());
              return resources
                  .loop
                  .delay(resources.config.pollIntervalNanos())
                  .thenCompose(ignored -> runWithRetries(task));
            });
  }
}
