package io.purgedb.storage.segment;

import io.netty.buffer.ByteBufUtil;
import io.purgedb.model.DocumentKey;
import io.purgedb.storage.RecordBatch;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.RecordRangeReader;
import io.purgedb.storage.log.SegmentView;
import io.purgedb.storage.state.DataRecords;
import io.purgedb.storage.table.KeyTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Implements {@link ShardStore#readRecordBatch}. */
final class RecordBatchReader {
  /**
   * A new cover needs a purge record on the other copy, and its rule set must learn of a rule or a
   * pending leaf.
   */
  private static final int EXCLUDED_FLAGS =
      ShardStore.HAS_COVERS | ShardStore.IS_RULE | ShardStore.HAS_PENDING;

  private RecordBatchReader() {}

  static CompletableFuture<RecordBatch.Prefix> readBatch(
      Log log, SegmentShard shard, List<DocumentKey> requestedKeys, int maxBytes) {
    KeyTable keys = shard.state.keys;
    IntArrayList ordinals = new IntArrayList(requestedKeys.size());
    int keyIndex = 0;
    for (long sizeBytes = 0; keyIndex < requestedKeys.size() && sizeBytes < maxBytes; keyIndex++) {
      int ordinal = keys.findOrdinal(requestedKeys.get(keyIndex));
      if (ordinal >= 0
          && (keys.getFlags(ordinal) & (ShardStore.HAS_LEAVES | EXCLUDED_FLAGS))
              == ShardStore.HAS_LEAVES
          && keys.getSizeBytes(ordinal) < ShardStore.LARGE_RECORD_BYTES
          && keys.getPosition(ordinal) < log.getSyncedPosition()) {
        ordinals.add(ordinal);
        sizeBytes += keys.getSizeBytes(ordinal);
      }
    }
    int keyCount = keyIndex;
    return readOrdinals(log, shard, ordinals)
        .thenApply(batch -> new RecordBatch.Prefix(keyCount, batch));
  }

  private static CompletableFuture<RecordBatch> readOrdinals(
      Log log, SegmentShard shard, IntArrayList ordinals) {
    KeyTable keys = shard.state.keys;
    if (ordinals.isEmpty()) {
      return CompletableFuture.completedFuture(RecordBatch.EMPTY);
    }
    long[] positions = ordinals.intStream().mapToLong(keys::getPosition).toArray();
    int[] sizes = ordinals.intStream().map(keys::getSizeBytes).toArray();
    return log.getFiles()
        .call(view -> readPayloads(view, positions, sizes))
        .exceptionallyCompose(log::handleReadFailure)
        .thenApply(
            payloads -> {
              if (shard.isDropped()) {
                throw shard.createDroppedFailure();
              }
              List<RecordBatch.Entry> entries = new ArrayList<>(payloads.length);
              for (int index = 0; index < payloads.length; index++) {
                int ordinal = ordinals.getInt(index);
                boolean isCurrent = keys.getPosition(ordinal) == positions[index];
                if (payloads[index] != null && isCurrent) {
                  entries.add(
                      new RecordBatch.Entry(
                          keys.getKey(ordinal),
                          keys.getDigest(ordinal),
                          keys.getFlags(ordinal),
                          payloads[index]));
                }
              }
              return new RecordBatch(entries);
            });
  }

  /** Returns null for each record that is not intact, or needs another one. Blocks. */
  private static byte[][] readPayloads(SegmentView view, long[] positions, int[] sizes)
      throws IOException {
    byte[][] payloads = new byte[positions.length][];
    RecordRangeReader.readRecords(
        view,
        positions,
        sizes,
        (index, record) -> {
          if (!DataRecords.hasParts(record)) {
            payloads[index] = ByteBufUtil.getBytes(record.getPayload());
          }
        });
    return payloads;
  }
}
