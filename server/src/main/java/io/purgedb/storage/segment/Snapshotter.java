package io.purgedb.storage.segment;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.io.AtomicFile;
import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.log.FileHeader;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.LogSegmentFiles;
import io.purgedb.storage.state.ShardState;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Saves the in-memory tables, so that a restart replays only the end of the log.
 *
 * <p>The tables change while they are copied, block by block. That is harmless: each change after
 * the snapshot's start position has a record that sets its entry again during replay.
 */
final class Snapshotter {
  private static final int ENTRIES_PER_BLOCK = 4096;
  private static final int SEAL_RECORD_COUNT = 2;

  /** Replay spends as much time on a record as on this many payload bytes. */
  private static final int REPLAY_COST_PER_RECORD = 512;

  /** A snapshot is due when the replay cost, in bytes, reaches this for each key. */
  private static final int MAX_REPLAY_COST_PER_KEY = 256;

  private final SegmentStore store;
  private final Log log;
  private final LogSegmentFiles files;
  private final AtomicFile snapshot;
  private final StoreConfig config;

  /** The start position of the file on disk, or 0 if there is none. */
  private long savedPosition;

  /** The log's end position and appended record count when the last snapshot was started. */
  private long attemptedPosition;

  private long attemptedRecordCount;
  private CompletableFuture<Void> lastOperation = CompletableFuture.completedFuture(null);

  Snapshotter(
      SegmentStore store,
      FileSystem fileSystem,
      Path directory,
      StoreConfig config,
      StoreRecovery recovery) {
    this.store = store;
    this.log = store.log;
    this.files = log.getFiles();
    this.snapshot = SnapshotFormat.getFile(fileSystem, directory);
    this.config = config;
    this.savedPosition = recovery.snapshotPosition;
    this.attemptedPosition = Math.max(savedPosition, files.getStartPosition());
    this.attemptedRecordCount = -recovery.recordCount;
  }

  void startIfDue() {
    long keyCount = store.state.activity.computeTotals().keyCount();
    if (lastOperation.isDone()) {
      saveAfter(Math.max(config.snapshotIntervalBytes(), keyCount * MAX_REPLAY_COST_PER_KEY));
    }
  }

  /** Saves a snapshot unless the next start would replay little anyway. */
  CompletableFuture<Void> saveBeforeClose() {
    return lastOperation.thenCompose(_ -> saveAfter(config.minSegmentBytes()));
  }

  /** Deletes a snapshot that starts before the log: it is useless, and may list dropped keys. */
  CompletableFuture<Void> deleteIfObsolete() {
    if (!lastOperation.isDone() || !isObsolete()) {
      return CompletableFuture.completedFuture(null);
    }
    lastOperation = deleteSavedFile();
    return lastOperation;
  }

  /** Deletes the snapshot, if there is one, so that a segment can use its space. */
  void releaseSpace() {
    if (lastOperation.isDone() && savedPosition != LogRecord.NO_POSITION) {
      lastOperation = log.haltOnFailure(deleteSavedFile());
    }
  }

  private boolean isObsolete() {
    return savedPosition != LogRecord.NO_POSITION && savedPosition < files.getStartPosition();
  }

  private CompletableFuture<Void> deleteSavedFile() {
    savedPosition = LogRecord.NO_POSITION;
    return files.run(_ -> snapshot.eraseFile());
  }

  /** Returns whether the log holds more than the commits that sealed the last snapshot. */
  private boolean hasChanges() {
    return log.getAppendedRecordCount() - attemptedRecordCount > SEAL_RECORD_COUNT;
  }

  /** Estimates the work of the next start, in bytes of payload. */
  private long estimateReplayCost() {
    long growthBytes = log.getEndPosition() - attemptedPosition;
    long retainedBytes = Math.min(growthBytes, log.getEndPosition() - files.getStartPosition());
    double recordsPerByte =
        (double) (log.getAppendedRecordCount() - attemptedRecordCount) / Math.max(1, growthBytes);
    return (long) (retainedBytes * (1 + recordsPerByte * REPLAY_COST_PER_RECORD));
  }

  private CompletableFuture<Void> saveAfter(long minReplayCost) {
    if (hasChanges() && estimateReplayCost() >= minReplayCost && files.hasFreeSpace()) {
      long startPosition = log.getEndPosition();
      lastOperation =
          log.haltOnFailure(
              store
                  .stateRecords
                  .appendAll()
                  .thenCompose(
                      _ -> {
                        attemptedPosition = log.getEndPosition();
                        attemptedRecordCount = log.getAppendedRecordCount();
                        return save(startPosition);
                      }));
    }
    return lastOperation;
  }

  private CompletableFuture<Void> save(long startPosition) {
    return files
        .call(_ -> snapshot.openTemporary())
        .thenCompose(
            file -> {
              Copy copy = new Copy(file);
              copy.writeNextBlock();
              CompletableFuture<Void> result =
                  copy.completion.thenCompose(_ -> publish(file, startPosition));
              return result
                  .exceptionally(_ -> null)
                  .thenCompose(_ -> files.run(_ -> file.close()))
                  .thenCompose(_ -> result);
            })
        .exceptionallyCompose(
            failure ->
                DatabaseException.unwrap(failure) instanceof DiskFullException
                    ? files.run(_ -> snapshot.discardTemporary())
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(
            _ -> isObsolete() ? deleteSavedFile() : CompletableFuture.completedFuture(null));
  }

  /** Replaces the snapshot once every record that the copy points to is durable. */
  private CompletableFuture<Void> publish(FileHandle file, long startPosition) {
    FileHeader header = new FileHeader(files.getSalt(), startPosition, log.getEndPosition());
    return log.awaitSeal(header.durablePosition())
        .thenCompose(
            _ ->
                files.run(
                    _ -> {
                      header.write(file, 0);
                      snapshot.commitTemporary(file);
                    }))
        .thenRun(() -> savedPosition = startPosition);
  }

  /** The entries of one shard that remain to be copied. Later entries are left to replay. */
  private static final class ShardCursor {
    final ShardState shard;
    final int ordinalCount;
    final long lastPurgeSequence;
    int ordinal;
    long purgeSequence;

    ShardCursor(ShardState shard) {
      this.shard = shard;
      this.ordinalCount = shard.keys.getOrdinalCount();
      this.lastPurgeSequence = shard.purgeSequence;
      this.purgeSequence = shard.scrubbedSequence;
    }

    @Nullable ByteBuf encodeNextBlock() {
      if (ordinal < ordinalCount) {
        int fromOrdinal = ordinal;
        ordinal = Math.min(ordinalCount, ordinal + ENTRIES_PER_BLOCK);
        return SnapshotFormat.encodeKeys(shard, fromOrdinal, ordinal);
      }
      if (purgeSequence >= lastPurgeSequence) {
        return null;
      }
      ByteBuf block = SnapshotFormat.beginPurges(shard);
      purgeSequence =
          shard.purges.scan(
              purgeSequence,
              lastPurgeSequence,
              ENTRIES_PER_BLOCK,
              (sequence, position, size) ->
                  SnapshotFormat.writePurge(block, sequence, position, size));
      return block;
    }
  }

  /** Encodes one block at a time on the event loop, and writes it on an offload thread. */
  private final class Copy {
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final ArrayDeque<ShardCursor> cursors = new ArrayDeque<>();
    private final FileHandle file;
    private long offset = FileHeader.SIZE_BYTES;

    Copy(FileHandle file) {
      this.file = file;
      store.state.shards.values().forEach(shard -> cursors.add(new ShardCursor(shard)));
    }

    void writeNextBlock() {
      ByteBuf block = encodeNextBlock();
      long blockOffset = offset;
      files
          .call(_ -> SnapshotFormat.writeBlock(file, blockOffset, block))
          .thenAccept(
              nextOffset -> {
                offset = nextOffset;
                if (cursors.isEmpty()) {
                  completion.complete(null);
                } else {
                  writeNextBlock();
                }
              })
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  completion.completeExceptionally(failure);
                }
              });
    }

    private ByteBuf encodeNextBlock() {
      for (; !cursors.isEmpty(); cursors.remove()) {
        ByteBuf block = cursors.element().encodeNextBlock();
        if (block != null) {
          return block;
        }
      }
      return SnapshotFormat.encodeEnd();
    }
  }
}
