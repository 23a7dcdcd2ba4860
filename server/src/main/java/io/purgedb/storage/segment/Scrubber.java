package io.purgedb.storage.segment;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.UnreadableRecords;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.LogScanner;
import io.purgedb.storage.log.LogSegmentFiles;
import io.purgedb.storage.log.SegmentView;
import io.purgedb.storage.registry.DamagedFileException;
import io.purgedb.storage.registry.RegistryFile;
import io.purgedb.storage.registry.RegistryFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the checksums of a store's log and registry files in the background, so that damage is
 * repaired while a peer still holds the data. A pass reads each registry file in the order of their
 * ids, and then the log. A store attribute holds its progress, so that a restart continues it: the
 * id and page of a registry file, and a log position.
 */
final class Scrubber {
  private record ScanResult(long endPosition, List<LogRecord> invalidRecords) {}

  private record ShardFile(SegmentShard shard, RegistryFile file) {
    long getId() {
      return file.getDescriptor().id();
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);
  private static final long PASS_DELAY_NANOS = TimeUnit.MINUTES.toNanos(5);
  private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final String PROGRESS_ATTRIBUTE = "scrub_progress";
  private static final int STEPS_PER_SAVE = 64;
  private static final int STEP_BYTES = 128 << 10;
  private static final int STRIPPED_STEP_FACTOR = 4;

  /** The step of a pass that an operator waits for. Compaction reuses no file during a step. */
  private static final int REQUESTED_STEP_BYTES = 2 << 20;

  private final SegmentStore store;
  private final LogSegmentFiles files;
  private final Path directory;
  private final ArrayDeque<ShardFile> pendingFiles = new ArrayDeque<>();
  private long logPosition;
  private long passEndPosition;
  private int registryPage;
  private int stepCount;
  private int readErrorCount;
  private int previousPassErrorCount;

  Scrubber(SegmentStore store, Path directory) {
    this.store = store;
    this.files = store.log.getFiles();
    this.directory = directory;
  }

  void schedulePass() {
    store.loop.schedule(WorkClass.MAINTENANCE, PASS_DELAY_NANOS, this::startPass);
  }

  /** Returns the failed reads of the running pass or of the last one, whichever had more. */
  int getReadErrorCount() {
    return Math.max(readErrorCount, previousPassErrorCount);
  }

  /** See {@link io.purgedb.storage.Store#verifyLogChecksums}. */
  CompletableFuture<Void> verifyWholeLog() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    verifyLogFrom(files.getStartPosition(), store.log.getSyncedPosition(), result);
    return result;
  }

  /** Compaction has verified the live records that it moved from before the start of the log. */
  private void verifyLogFrom(long position, long limitPosition, CompletableFuture<Void> result) {
    long fromPosition = Math.max(position, files.getStartPosition());
    if (fromPosition >= limitPosition) {
      result.complete(null);
      return;
    }
    store.log.haltOnFailure(
        files
            .call(view -> scanLog(view, fromPosition, limitPosition, REQUESTED_STEP_BYTES))
            .handle(
                (scan, failure) -> {
                  if (failure == null) {
                    reportInvalidRecords(scan);
                    verifyLogFrom(scan.endPosition(), limitPosition, result);
                  } else {
                    if (!store.isClosing()) {
                      logReadFailure(failure);
                    }
                    result.completeExceptionally(UnreadableRecords.createFailure());
                  }
                  return null;
                }));
  }

  private void startPass() {
    ByteBuffer progress = ByteBuffer.wrap(getSavedProgress());
    long firstFileId = progress.getLong();
    int firstPage = progress.getInt();
    logPosition = progress.getLong();
    passEndPosition = store.log.getSyncedPosition();
    store.getSegmentShards().stream()
        .flatMap(
            shard -> shard.registry.getFiles().stream().map(file -> new ShardFile(shard, file)))
        .filter(entry -> entry.getId() >= firstFileId)
        .sorted(Comparator.comparingLong(ShardFile::getId))
        .forEachOrdered(pendingFiles::add);
    registryPage = getNextFileId() == firstFileId ? firstPage : 0;
    stepCount = 0;
    store.log.haltOnFailure(files.repairKeyFiles());
    runStep();
  }

  private long getNextFileId() {
    return pendingFiles.isEmpty() ? Long.MAX_VALUE : pendingFiles.element().getId();
  }

  private byte[] getSavedProgress() {
    return Objects.requireNonNullElse(
        store.getAttribute(PROGRESS_ATTRIBUTE), encodeProgress(0, 0, 0));
  }

  private void saveProgress(byte[] progress) {
    if (!Arrays.equals(progress, getSavedProgress())) {
      store.setAttribute(PROGRESS_ATTRIBUTE, progress);
    }
  }

  private static byte[] encodeProgress(long fileId, int page, long position) {
    return ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
        .putLong(fileId)
        .putInt(page)
        .putLong(position)
        .array();
  }

  private void runStep() {
    if (store.isClosing()) {
      return;
    }
    logPosition = Math.max(logPosition, files.getStartPosition());
    if (logPosition >= passEndPosition && pendingFiles.isEmpty()) {
      previousPassErrorCount = readErrorCount;
      readErrorCount = 0;
      saveProgress(encodeProgress(0, 0, 0));
      schedulePass();
      return;
    }
    if (++stepCount % STEPS_PER_SAVE == 0 && files.hasFreeSpace()) {
      saveProgress(encodeProgress(getNextFileId(), registryPage, logPosition));
    }
    CompletableFuture<Void> step =
        pendingFiles.isEmpty() ? verifyLogRange() : verifyRegistryRange(pendingFiles.remove());
    step.thenRun(() -> store.loop.schedule(WorkClass.MAINTENANCE, STEP_DELAY_NANOS, this::runStep));
  }

  private CompletableFuture<Void> verifyLogRange() {
    long fromPosition = logPosition;
    long limitPosition = passEndPosition;
    return store.log.haltOnFailure(
        files
            .call(view -> scanLog(view, fromPosition, limitPosition, STEP_BYTES))
            .exceptionally(
                failure -> {
                  logReadFailure(failure);
                  return new ScanResult(limitPosition, List.of());
                })
            .thenAccept(
                result -> {
                  logPosition = result.endPosition();
                  reportInvalidRecords(result);
                }));
  }

  private void reportInvalidRecords(ScanResult result) {
    for (LogRecord record : result.invalidRecords()) {
      // Compaction may have retired and wiped the range during the scan.
      if (!store.isClosing() && record.position() >= files.getStartPosition()) {
        store.compactor.reportInvalidRecord(record);
      }
    }
  }

  /** Blocks. The invalid records include the erased ones. */
  private static ScanResult scanLog(
      SegmentView view, long fromPosition, long limitPosition, int storedBytes) throws IOException {
    LogScanner scanner = new LogScanner(view, limitPosition, storedBytes / 4);
    List<LogRecord> invalidRecords = new ArrayList<>();
    long position = fromPosition;
    int stepBytes = storedBytes * (view.isStripped(fromPosition) ? STRIPPED_STEP_FACTOR : 1);
    while (position < Math.min(limitPosition, fromPosition + stepBytes)) {
      LogRecord record = scanner.readRecord(position);
      if (!record.isIntact()) {
        invalidRecords.add(record);
      }
      position = record.endPosition();
    }
    return new ScanResult(position, invalidRecords);
  }

  /** Queues {@code entry} again if it has further pages. */
  private CompletableFuture<Void> verifyRegistryRange(ShardFile entry) {
    int firstPage = registryPage;
    registryPage = 0;
    if (!entry.shard().registry.getFiles().contains(entry.file())) {
      return CompletableFuture.completedFuture(null);
    }
    return store
        .registries
        .offloadRead(
            _ -> entry.file().verifyPages(firstPage, STEP_BYTES / RegistryFormat.PAGE_BYTES))
        .thenAccept(
            nextPage -> {
              registryPage = nextPage;
              if (nextPage != 0) {
                pendingFiles.addFirst(entry);
              }
            })
        .exceptionally(
            failure -> {
              if (DatabaseException.unwrap(failure) instanceof DamagedFileException damage) {
                entry.shard().registry.reportDamage(damage);
              } else {
                logReadFailure(failure);
              }
              return null;
            });
  }

  /** No request needs the range, and a halt would recur in the first pass after each start. */
  private void logReadFailure(Throwable failure) {
    // The store counts its unreadable blocks separately.
    readErrorCount += UnreadableRecords.isUnreadable(failure) ? 0 : 1;
    LOGGER.error(
        "Cannot verify the checksums in {}; check the disk",
        directory,
        DatabaseException.unwrap(failure));
  }
}
