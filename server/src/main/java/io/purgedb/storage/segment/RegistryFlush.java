package io.purgedb.storage.segment;

import io.purgedb.model.Document;
import io.purgedb.storage.ColdEntry;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.RecordType;
import io.purgedb.storage.state.DataRecords;
import io.purgedb.storage.table.KeyTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Collects, in short event loop tasks, the keys without leaves that follow a copy's cold sequence.
 * A key that changes meanwhile gets a sequence above the bound, so it stays in the key table.
 */
final class RegistryFlush {
  private static final int MAX_STEP_SCAN_COUNT = 8192;
  private static final int MAX_STEP_READ_COUNT = 512;
  private static final int MAX_RECORD_BYTES = 16 << 20;

  /** The collected states that have covers, in sequence order. */
  final List<ColdEntry> entries = new ArrayList<>();

  private final SegmentStore store;
  private final SegmentShard shard;
  private final KeyTable keys;
  private final long boundSequence;
  private final int maxKeyCount;
  private final IntArrayList ordinals = new IntArrayList();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private long recordBytes;

  /** Every key without leaves whose sequence is at most this one is collected. */
  private long throughSequence;

  RegistryFlush(SegmentStore store, SegmentShard shard, long boundSequence, int maxKeyCount) {
    this.store = store;
    this.shard = shard;
    this.keys = shard.state.keys;
    this.boundSequence = boundSequence;
    this.maxKeyCount = maxKeyCount;
    this.throughSequence = shard.state.coldSequence;
  }

  CompletableFuture<Void> collectEntries() {
    // A key without an ordinal counts as synced.
    return store.awaitSync().thenRun(this::runStep).thenCompose(_ -> completion);
  }

  /**
   * Removes the unchanged keys from the key table. The file of {@link #entries} must be durable.
   */
  void releaseKeys() {
    for (int index = 0; index < ordinals.size(); index++) {
      int ordinal = ordinals.getInt(index);
      if (keys.getSequence(ordinal) <= throughSequence) {
        shard.releaseOrdinal(ordinal);
      }
    }
    shard.state.coldSequence = throughSequence;
  }

  private void runStep() {
    if (shard.isDropped()
        || throughSequence >= boundSequence
        || ordinals.size() >= maxKeyCount
        || recordBytes >= MAX_RECORD_BYTES) {
      completion.complete(null);
      return;
    }
    Step step = new Step();
    boolean reachesEnd = shard.scanTable(throughSequence, step::visitChange);
    long endSequence = reachesEnd ? boundSequence : step.lastSequence;
    store
        .log
        .readAll(step.positions.toLongArray(), step.sizes.toIntArray())
        .thenAccept(records -> step.addRecords(records, endSequence))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                store.loop.schedule(0, this::runStep);
              } else {
                completion.completeExceptionally(failure);
              }
            });
  }

  /** The keys of one scan, and the locations of their records at that time. */
  private final class Step {
    final IntArrayList stepOrdinals = new IntArrayList();
    final LongArrayList sequences = new LongArrayList();
    final LongArrayList positions = new LongArrayList();
    final IntArrayList sizes = new IntArrayList();
    long lastSequence;
    private int scannedCount;

    boolean visitChange(long sequence, int ordinal) {
      lastSequence = Math.min(sequence, boundSequence);
      if (sequence <= boundSequence && (keys.getFlags(ordinal) & ShardStore.HAS_LEAVES) == 0) {
        stepOrdinals.add(ordinal);
        sequences.add(sequence);
        positions.add(keys.getPosition(ordinal));
        sizes.add(keys.getSizeBytes(ordinal));
      }
      return sequence < boundSequence
          && ++scannedCount < MAX_STEP_SCAN_COUNT
          && stepOrdinals.size() < Math.min(MAX_STEP_READ_COUNT, maxKeyCount - ordinals.size());
    }

    /** Stops at a record that was moved or is damaged; the next step scans its key again. */
    void addRecords(List<LogRecord> records, long endSequence) {
      for (int index = 0; index < records.size(); index++) {
        int ordinal = stepOrdinals.getInt(index);
        LogRecord record = records.get(index);
        if (record.type() == RecordType.GAP) {
          if (!shard.isDropped() && keys.getPosition(ordinal) == record.position()) {
            shard.reportLostKey(ordinal, record);
          }
          return;
        }
        Document state = DataRecords.readDocument(record, keys.getKey(ordinal));
        throughSequence = sequences.getLong(index);
        recordBytes += record.getSizeBytes();
        ordinals.add(ordinal);
        if (!state.covers().isEmpty()) {
          entries.add(new ColdEntry(throughSequence, state));
        }
      }
      throughSequence = endSequence;
    }
  }
}
