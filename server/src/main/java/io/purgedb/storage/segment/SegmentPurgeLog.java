package io.purgedb.storage.segment;

import io.purgedb.model.DatabaseException;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeRecord;
import io.purgedb.storage.erasure.ErasablePurgeLog;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.RecordType;
import io.purgedb.storage.state.DataRecords;
import io.purgedb.storage.state.ShardState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The purge log and checkpoints of a {@link SegmentShard}. */
final class SegmentPurgeLog extends ErasablePurgeLog {
  private final SegmentStore store;
  private final SegmentShard shard;

  private int revocationCount;

  SegmentPurgeLog(SegmentStore store, SegmentShard shard, ShardState state) {
    super(state);
    this.store = store;
    this.shard = shard;
  }

  @Override
  public long getSequence() {
    return state.purgeSequence;
  }

  @Override
  public long getFloor() {
    return state.purgeFloor;
  }

  @Override
  public CompletableFuture<List<PurgeRecord>> read(long afterSequence, int maxCount) {
    return readRange(afterSequence, state.purgeSequence, maxCount);
  }

  @Override
  public int limitRecordCount(long afterSequence, int maxCount, long maxBytes) {
    IntArrayList sizes = new IntArrayList();
    state.purges.scan(
        afterSequence, state.purgeSequence, maxCount, (_, _, sizeBytes) -> sizes.add(sizeBytes));
    long totalBytes = 0;
    for (int index = 0; index < sizes.size(); index++) {
      totalBytes += sizes.getInt(index);
      if (totalBytes >= maxBytes) {
        return index + 1;
      }
    }
    return maxCount;
  }

  @Override
  public long getRecordCount(long afterSequence) {
    return state.purges.computeTotals(Math.max(afterSequence, state.purgeFloor)).recordCount();
  }

  @Override
  public long getSizeBytes(long afterSequence) {
    return state.purges.computeTotals(Math.max(afterSequence, state.purgeFloor)).sizeBytes();
  }

  @Override
  public boolean holdsIdsThrough(long sequence) {
    return state.purges.findLastSequence(sequence) > state.scrubbedSequence;
  }

  @Override
  public List<PurgeCheckpoint> getCheckpoints() {
    return state.checkpoints.values().stream()
        .sorted(Comparator.comparing(PurgeCheckpoint::consumer))
        .toList();
  }

  @Override
  public @Nullable PurgeCheckpoint findCheckpoint(String consumer) {
    return state.checkpoints.get(consumer);
  }

  @Override
  public int getRevocationCount() {
    return revocationCount;
  }

  @Override
  public void registerCheckpoint(String consumer, long sequence) {
    checkNotEraser(consumer);
    saveLiveCheckpoint(consumer, sequence);
  }

  @Override
  public boolean advanceCheckpoint(String consumer, long sequence) {
    checkNotEraser(consumer);
    PurgeCheckpoint checkpoint = state.checkpoints.get(consumer);
    if (checkpoint == null || checkpoint.isExpired()) {
      return false;
    }
    if (checkpoint.sequence() != sequence) {
      saveLiveCheckpoint(consumer, sequence);
    }
    return true;
  }

  @Override
  public void expireCheckpoint(String consumer) {
    checkNotEraser(consumer);
    PurgeCheckpoint checkpoint = state.checkpoints.get(consumer);
    if (checkpoint != null && !checkpoint.isExpired()) {
      saveCheckpoint(
          new PurgeCheckpoint(
              consumer, checkpoint.sequence(), true, checkpoint.updatedEpochMillis()));
    }
  }

  @Override
  public void removeCheckpoint(String consumer) {
    checkNotEraser(consumer);
    if (state.checkpoints.remove(consumer) != null) {
      revocationCount++;
      shard.appendChange(() -> store.stateRecords.appendCheckpointRemoval(state.handle, consumer));
    }
  }

  @Override
  protected void saveLiveCheckpoint(String consumer, long sequence) {
    saveCheckpoint(new PurgeCheckpoint(consumer, sequence, false, store.loop.getEpochMillis()));
  }

  @Override
  protected long computeTruncationBound() {
    return state.checkpoints.values().stream()
        .filter(checkpoint -> !checkpoint.isExpired())
        .mapToLong(PurgeCheckpoint::sequence)
        .min()
        .orElse(0);
  }

  @Override
  protected void truncate(long durableBound) {
    long floor = state.purges.findLastSequence(Math.min(durableBound, computeTruncationBound()));
    if (floor <= state.purgeFloor) {
      return;
    }
    for (PurgeCheckpoint checkpoint : state.checkpoints.values()) {
      if (!checkpoint.isExpired() && checkpoint.sequence() < floor) {
        throw new IllegalStateException(
            "floor %d exceeds %s on shard %s".formatted(floor, checkpoint, state.shard));
      }
    }
    state.purgeFloor = floor;
    shard.saveState();
  }

  @Override
  protected void finishScrub(long sequence) {
    state.scrubbedSequence = sequence;
    state.purges.removeThrough(sequence);
    shard.saveState();
  }

  /** Forgets the damaged {@code record} with {@code sequence}. */
  void reportLostRecord(long sequence, LogRecord record) {
    state.purges.removeEntry(sequence);
    store.damage.reportLoss(shard, record);
  }

  /** Removes the retained records in a damaged range of the log; returns whether there were any. */
  boolean forgetRange(long fromPosition, long toPosition) {
    LongArrayList lostSequences = new LongArrayList();
    state.purges.scan(
        state.purgeFloor,
        state.purgeSequence,
        Integer.MAX_VALUE,
        (sequence, position, _) -> {
          if (position >= fromPosition && position < toPosition) {
            lostSequences.add(sequence);
          }
        });
    lostSequences.forEach(state.purges::removeEntry);
    return !lostSequences.isEmpty();
  }

  private CompletableFuture<List<PurgeRecord>> readRange(
      long afterSequence, long throughSequence, int maxCount) {
    if (shard.isDropped()) {
      return CompletableFuture.failedFuture(shard.createDroppedFailure());
    }
    if (afterSequence < state.purgeFloor) {
      return CompletableFuture.failedFuture(
          new DatabaseException(
              410,
              "gone",
              "Purge sequence %d is below the floor %d of shard %s."
                  .formatted(afterSequence, state.purgeFloor, state.shard)));
    }
    LongArrayList sequences = new LongArrayList();
    LongArrayList positions = new LongArrayList();
    IntArrayList sizes = new IntArrayList();
    state.purges.scan(
        afterSequence,
        throughSequence,
        maxCount,
        (sequence, position, sizeBytes) -> {
          sequences.add(sequence);
          positions.add(position);
          sizes.add(sizeBytes);
        });
    long integrityId = state.integrityId;
    return store
        .log
        .readAll(positions.toLongArray(), sizes.toIntArray())
        .thenCompose(
            records -> {
              if (shard.isDropped() || afterSequence < state.purgeFloor) {
                return readRange(afterSequence, throughSequence, maxCount);
              }
              if (state.integrityId != integrityId) {
                return CompletableFuture.failedFuture(shard.createDamageFailure());
              }
              List<PurgeRecord> purges = new ArrayList<>(records.size());
              for (LogRecord record : records) {
                long sequence = sequences.getLong(purges.size());
                if (record.type() != RecordType.GAP) {
                  purges.add(DataRecords.readPurge(record));
                } else if (state.purges.getPosition(sequence) != record.position()) {
                  return readRange(afterSequence, throughSequence, maxCount);
                } else {
                  reportLostRecord(sequence, record);
                  return CompletableFuture.failedFuture(shard.createDamageFailure());
                }
              }
              return CompletableFuture.completedFuture(purges);
            });
  }

  private void saveCheckpoint(PurgeCheckpoint checkpoint) {
    state.checkpoints.put(checkpoint.consumer(), checkpoint);
    revocationCount += checkpoint.isExpired() ? 1 : 0;
    shard.appendChange(() -> store.stateRecords.appendCheckpoint(state.handle, checkpoint));
  }

  private static void checkNotEraser(String consumer) {
    if (consumer.equals(PurgeCheckpoint.ERASER)) {
      throw new IllegalArgumentException("only the store changes the checkpoint of " + consumer);
    }
  }
}
