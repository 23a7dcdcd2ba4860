package io.purgedb.storage.segment;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.runtime.io.FileEraser;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.io.UnreadableBlockException;
import io.purgedb.storage.ReleaseBounds;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.UnreadableRecords;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogSegmentFiles;
import io.purgedb.storage.registry.DamagedFileException;
import io.purgedb.storage.registry.RegistryFile;
import io.purgedb.storage.registry.RegistryFormat;
import io.purgedb.storage.registry.RegistryMerge;
import io.purgedb.storage.registry.RegistryRepair;
import io.purgedb.storage.registry.RegistryRewrite;
import io.purgedb.storage.registry.RegistryWriter;
import io.purgedb.storage.state.ShardState;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import it.unimi.dsi.fastutil.objects.ReferenceSet;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Flushes, merges, repairs and deletes the registry files of a store, one job at a time.
 *
 * <p>A job makes its file and the directory durable, and then appends one state record that lists
 * the copy's files. Replaced files are erased once that record is sealed. So after a crash the log
 * lists complete files, and the start erases all others. After damage to the log, {@link
 * RegistrySalvage} completes the lists first.
 */
final class RegistryMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(RegistryMaintenance.class);

  /** One event loop task releases the keys of a flush, at most this many times the threshold. */
  private static final int MAX_FLUSH_FACTOR = 2;

  private static final long UNREADABLE_RETRY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final SegmentStore store;
  private final Log log;
  private final LogSegmentFiles tasks;
  private final FileSystem fileSystem;
  private final Path directory;
  private final StoreConfig config;
  private final Map<Long, Closeable> openFilesById = new LinkedHashMap<>();
  private final ReferenceSet<CompletableFuture<?>> runningReads =
      new ReferenceLinkedOpenHashSet<>();
  private CompletableFuture<Void> lastJob = CompletableFuture.completedFuture(null);

  private CompletableFuture<Void> lastDeletion = lastJob;

  /** The search for work starts after this copy, so that a busy copy does not starve the others. */
  private int lastHandle;

  private boolean isPaused;

  RegistryMaintenance(
      SegmentStore store, FileSystem fileSystem, Path directory, StoreConfig config) {
    this.store = store;
    this.log = store.log;
    this.tasks = log.getFiles();
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.config = config;
  }

  /** Opens the files that the replayed log lists, and returns all others. Blocks. */
  List<Path> openFiles() throws IOException {
    Set<Path> listedPaths = new HashSet<>();
    for (SegmentShard shard : store.getSegmentShards()) {
      List<RegistryFile> files = new ArrayList<>();
      for (RegistryFile.Descriptor descriptor : shard.state.registryFiles) {
        RegistryFile file = RegistryFile.open(fileSystem, directory, descriptor);
        files.add(file);
        openFilesById.put(descriptor.id(), file);
        listedPaths.add(getPath(descriptor.id()));
        if (!file.hasSummary()) {
          LOGGER.error("{} is missing or damaged, and will be rebuilt", getPath(descriptor.id()));
          shard.registry.damagedFileIds.add(descriptor.id());
        }
      }
      shard.registry.setFiles(files);
    }
    return fileSystem.list(directory).stream()
        .filter(path -> RegistryFormat.isRegistryFile(path) && !listedPaths.contains(path))
        .toList();
  }

  long countPages() {
    return openFilesById.values().stream()
        .mapToLong(file -> file instanceof RegistryFile complete ? complete.getPageCount() : 0)
        .sum();
  }

  /** Closes every file, after the log has stopped all tasks. */
  CompletableFuture<Void> closeFiles() {
    List<Closeable> files = List.copyOf(openFilesById.values());
    return store
        .loop
        .offload(
            () -> {
              for (Closeable file : files) {
                file.close();
              }
              return true;
            })
        .thenAccept(_ -> {});
  }

  /**
   * Runs {@code task} on another thread. No file that is in use at the call is closed meanwhile.
   */
  @SuppressWarnings("UndefinedEquals") // A ReferenceSet compares by identity.
  <T> CompletableFuture<T> offloadRead(LogSegmentFiles.Task<T> task) {
    CompletableFuture<T> read = tasks.call(task);
    runningReads.add(read);
    return read.whenComplete((_, _) -> runningReads.remove(read));
  }

  void reportDamage(SegmentShard shard, DamagedFileException damage) {
    LOGGER.error("Shard {} in {}: {}", shard.getShard(), directory, damage.getMessage());
    store.state.activity.markActive(shard.state);
    store.loop.execute(this::startJob);
  }

  /** Deletes the files of {@code shard}, which was just dropped, after the running job. */
  CompletableFuture<Void> deleteFiles(SegmentShard shard) {
    List<RegistryFile> files = shard.registry.getFiles();
    shard.registry.setFiles(List.of());
    lastJob = log.haltOnFailure(lastJob.thenCompose(_ -> retireFiles(files)));
    lastDeletion = lastJob;
    return lastDeletion;
  }

  /** Completes when the files of every dropped copy are deleted. */
  CompletableFuture<Void> awaitDeletions() {
    return lastDeletion;
  }

  /** Starts a job if one is due and none is running. Repairs go first. */
  void startJob() {
    if (!lastJob.isDone() || isPaused || store.isClosing()) {
      return;
    }
    NavigableMap<Integer, ShardState> activeShards = store.state.activity.getActiveShardsByHandle();
    List<ShardState> states = new ArrayList<>(activeShards.tailMap(lastHandle, false).values());
    states.addAll(activeShards.headMap(lastHandle, true).values());
    List<SegmentShard> shards = states.stream().map(store::getShard).toList();
    CompletableFuture<Void> job = null;
    for (int index = 0; job == null && index < shards.size(); index++) {
      job = startRepair(shards.get(index));
    }
    for (int index = 0; job == null && index < shards.size() && tasks.hasFreeSpace(); index++) {
      lastHandle = shards.get(index).state.handle;
      job = startMergeOrFlush(shards.get(index));
    }
    if (job != null) {
      lastJob =
          log.haltOnFailure(
              job.thenRun(() -> store.loop.schedule(0, this::startJob))
                  .exceptionallyCompose(this::handleJobFailure));
    }
  }

  boolean hasDueJob(SegmentShard shard) {
    return !shard.registry.damagedFileIds.isEmpty()
        || ColdKeyRecount.isRecountDue(shard)
        || !selectMergeInputs(shard).isEmpty()
        || isFlushDue(shard);
  }

  /** A plaintext file of an encrypted store is merged by itself, if no other merge is due. */
  private List<RegistryFile> selectMergeInputs(SegmentShard shard) {
    List<RegistryFile> files = shard.registry.getFiles();
    List<RegistryFile> inputs = RegistryMerge.selectInputs(files);
    return inputs.isEmpty() && fileSystem.isEncrypting()
        ? files.stream().filter(file -> !file.isEncrypted()).limit(1).toList()
        : inputs;
  }

  private boolean isFlushDue(SegmentShard shard) {
    return shard.state.keys.getLeaflessCount() >= config.registryFlushCount()
        && ReleaseBounds.computeLowestBound(shard) > shard.state.coldSequence;
  }

  private @Nullable CompletableFuture<Void> startRepair(SegmentShard shard) {
    for (RegistryFile input : shard.registry.getFiles()) {
      if (shard.registry.damagedFileIds.contains(input.getDescriptor().id())) {
        return rewriteFiles(
            shard,
            List.of(input),
            new RegistryRepair(input),
            output -> finishRepair(shard, input.getDescriptor(), output.getDescriptor()));
      }
    }
    // The registry has handled a failed read, and the recount stays due.
    return ColdKeyRecount.isRecountDue(shard)
        ? new ColdKeyRecount(store, shard).countKeys().exceptionally(_ -> null)
        : null;
  }

  private void finishRepair(
      SegmentShard shard, RegistryFile.Descriptor input, RegistryFile.Descriptor output) {
    shard.registry.damagedFileIds.remove(input.id());
    int lostCount = input.entryCount() - output.entryCount();
    if (lostCount > 0) {
      LOGGER.error(
          "Shard {} lost {} registry entries of {}",
          shard.getShard(),
          lostCount,
          getPath(input.id()));
      shard.state.coldKeyCount = Math.max(0, shard.state.coldKeyCount - lostCount);
      ColdKeyRecount.requestRecount(shard);
      store.damage.reportLoss(shard);
    }
  }

  private @Nullable CompletableFuture<Void> startMergeOrFlush(SegmentShard shard) {
    List<RegistryFile> inputs = selectMergeInputs(shard);
    if (!inputs.isEmpty()) {
      return rewriteFiles(shard, inputs, new RegistryMerge(inputs), _ -> {});
    }
    if (!isFlushDue(shard)) {
      return null;
    }
    long boundSequence = ReleaseBounds.computeLowestBound(shard);
    RegistryFlush flush =
        new RegistryFlush(
            store, shard, boundSequence, MAX_FLUSH_FACTOR * config.registryFlushCount());
    return flush.collectEntries().thenCompose(_ -> finishFlush(shard, flush));
  }

  private CompletableFuture<Void> finishFlush(SegmentShard shard, RegistryFlush flush) {
    if (!flush.entries.isEmpty()) {
      return rewriteFiles(
          shard, List.of(), writer -> writer.writeEntries(flush.entries), _ -> flush.releaseKeys());
    }
    flush.releaseKeys();
    shard.saveRegistry(shard.registry.getFiles());
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Writes a file, and replaces the adjacent {@code inputs} by it or else appends it. {@code
   * onInstall} runs in the same task, so its changes are in the same commit.
   */
  private CompletableFuture<Void> rewriteFiles(
      SegmentShard shard,
      List<RegistryFile> inputs,
      RegistryRewrite rewrite,
      Consumer<RegistryFile> onInstall) {
    long fileId = store.createRandomId();
    return tasks
        .call(_ -> fileSystem.open(getPath(fileId)))
        .thenCompose(file -> writeFile(shard, fileId, file, rewrite))
        .handle(
            (output, failure) -> {
              if (failure == null && output.isPresent() && !shard.isDropped()) {
                return installFile(shard, inputs, output.get(), onInstall);
              }
              Throwable cause = failure == null ? null : DatabaseException.unwrap(failure);
              if (cause instanceof DamagedFileException damage) {
                shard.registry.reportDamage(damage);
              } else if (cause instanceof DiskFullException
                  || cause instanceof UnreadableBlockException) {
                return deleteById(List.of(fileId))
                    .thenCompose(_ -> CompletableFuture.<Void>failedFuture(cause));
              } else if (cause != null) {
                return CompletableFuture.<Void>failedFuture(cause);
              }
              return deleteById(List.of(fileId));
            })
        .thenCompose(remainder -> remainder);
  }

  /** Completes with the durable file, or with nothing if the copy was dropped. */
  private CompletableFuture<Optional<RegistryFile>> writeFile(
      SegmentShard shard, long fileId, FileHandle file, RegistryRewrite rewrite) {
    openFilesById.put(fileId, file);
    return runSteps(shard, rewrite, new RegistryWriter(file, fileId, shard.state.handle));
  }

  private CompletableFuture<Optional<RegistryFile>> runSteps(
      SegmentShard shard, RegistryRewrite rewrite, RegistryWriter writer) {
    long stepBytes = (long) RegistryRewrite.STEP_PAGE_COUNT * RegistryFormat.PAGE_BYTES;
    long delayNanos = stepBytes * TimeUnit.SECONDS.toNanos(1) / config.compactionBytesPerSecond();
    return tasks
        .call(
            _ -> {
              RegistryFile output = rewrite.runStep(writer);
              if (output != null) {
                fileSystem.syncDirectory(directory);
              }
              return Optional.ofNullable(output);
            })
        .thenCompose(
            output ->
                output.isPresent() || shard.isDropped()
                    ? CompletableFuture.completedFuture(output)
                    : store
                        .loop
                        .delay(delayNanos)
                        .thenCompose(_ -> runSteps(shard, rewrite, writer)));
  }

  private CompletableFuture<Void> installFile(
      SegmentShard shard,
      List<RegistryFile> inputs,
      RegistryFile output,
      Consumer<RegistryFile> onInstall) {
    List<RegistryFile> files = new ArrayList<>(shard.registry.getFiles());
    List<RegistryFile> retired = new ArrayList<>(inputs);
    if (output.getDescriptor().entryCount() == 0) {
      retired.add(output);
    } else {
      files.add(inputs.isEmpty() ? files.size() : files.indexOf(inputs.getFirst()), output);
    }
    files.removeAll(inputs);
    openFilesById.put(output.getDescriptor().id(), output);
    onInstall.accept(output);
    shard.saveRegistry(files);
    return retireFiles(retired);
  }

  /** Deletes files that the log no longer lists, once that is durable and no read uses them. */
  private CompletableFuture<Void> retireFiles(List<RegistryFile> files) {
    if (files.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return Futures.awaitAll(runningReads)
        .exceptionally(_ -> null)
        .thenCompose(_ -> log.awaitSeal(log.getEndPosition()))
        .thenCompose(
            _ -> deleteById(files.stream().map(file -> file.getDescriptor().id()).toList()));
  }

  private CompletableFuture<Void> deleteById(List<Long> fileIds) {
    if (tasks.isClosed()) {
      return CompletableFuture.failedFuture(LogSegmentFiles.createClosedFailure());
    }
    List<Closeable> files = new ArrayList<>();
    fileIds.forEach(id -> Optional.ofNullable(openFilesById.remove(id)).ifPresent(files::add));
    return tasks.run(
        _ -> {
          for (Closeable file : files) {
            file.close();
          }
          for (long fileId : fileIds) {
            FileEraser.eraseFile(fileSystem, getPath(fileId));
          }
          fileSystem.syncDirectory(directory);
        });
  }

  private Path getPath(long fileId) {
    return RegistryFormat.getPath(directory, fileId);
  }

  /** A job that found the disk full or a block unreadable changed nothing, and is retried. */
  private CompletableFuture<Void> handleJobFailure(Throwable failure) {
    if (UnreadableRecords.isUnreadable(failure)) {
      // Each attempt of a merge writes its output up to that block.
      isPaused = true;
      store.loop.schedule(UNREADABLE_RETRY_NANOS, () -> isPaused = false);
      return CompletableFuture.completedFuture(null);
    }
    return DatabaseException.unwrap(failure) instanceof DiskFullException
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(failure);
  }
}
