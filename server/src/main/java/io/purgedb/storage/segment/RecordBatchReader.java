package io.purgedb.storage.segment;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBufUtil;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.RecordBatch;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.RecordRangeReader;
import io.purgedb.storage.state.DataRecords;
import io.purgedb.storage.table.KeyTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Reads the document records of many keys of one copy, in one task on another thread. */
final class RecordBatchReader {
  /**
   * A new cover needs a purge record on the other copy, and its rule set must learn of a rule or a
   * pending leaf.
   */
  private static final int EXCLUDED_FLAGS =
      ShardStore.HAS_COVERS | ShardStore.IS_RULE | ShardStore.HAS_PENDING;

  private final Log log;
  private final SegmentShard shard;
  private final KeyTable keys;

  RecordBatchReader(Log log, SegmentShard shard) {
    this.log = log;
    this.shard = shard;
    this.keys = shard.state.keys;
  }

  /** See {@link ShardStore#readRecordBatch}. */
  CompletableFuture<RecordBatch.Prefix> readBatch(List<DocumentKey> requestedKeys, int maxBytes) {
    IntArrayList ordinals = new IntArrayList(requestedKeys.size());
    int keyIndex = 0;
    for (long sizeBytes = 0; keyIndex < requestedKeys.size() && sizeBytes < maxBytes; keyIndex++) {
      int ordinal = findReadableOrdinal(requestedKeys.get(keyIndex));
      if (ordinal >= 0 && (keys.getFlags(ordinal) & EXCLUDED_FLAGS) == 0) {
        ordinals.add(ordinal);
        sizeBytes += keys.getSizeBytes(ordinal);
      }
    }
    int keyCount = keyIndex;
    return readCurrentRecords(ordinals, (_, record) -> ByteBufUtil.getBytes(record.getPayload()))
        .thenApply(
            payloads -> {
              List<RecordBatch.Entry> entries = new ArrayList<>(payloads.size());
              for (int index = 0; index < payloads.size(); index++) {
                int ordinal = ordinals.getInt(index);
                byte[] payload = payloads.get(index);
                if (payload != null) {
                  entries.add(
                      new RecordBatch.Entry(
                          keys.getKey(ordinal),
                          keys.getDigest(ordinal),
                          keys.getFlags(ordinal),
                          payload));
                }
              }
              return new RecordBatch.Prefix(keyCount, new RecordBatch(entries));
            });
  }

  /** See {@link ShardStore#loadAll}. */
  CompletableFuture<List<Document>> loadDocuments(
      List<DocumentKey> requestedKeys, boolean needsFullHistory) {
    IntArrayList ordinals = new IntArrayList(requestedKeys.size());
    List<DocumentKey> readKeys = new ArrayList<>(requestedKeys.size());
    for (DocumentKey key : requestedKeys) {
      int ordinal = findReadableOrdinal(key);
      if (ordinal >= 0) {
        ordinals.add(ordinal);
        readKeys.add(key);
      }
    }
    return readCurrentRecords(
            ordinals, (index, record) -> DataRecords.readDocument(record, readKeys.get(index)))
        .thenCompose(
            documents -> {
              List<CompletableFuture<Document>> loads = new ArrayList<>(requestedKeys.size());
              int readIndex = 0;
              for (DocumentKey key : requestedKeys) {
                boolean isRead = readIndex < readKeys.size() && key.equals(readKeys.get(readIndex));
                Document document = isRead ? documents.get(readIndex++) : null;
                loads.add(
                    document != null
                        ? completedFuture(document)
                        : shard.load(key, needsFullHistory));
              }
              return Futures.collectAll(loads);
            });
  }

  /** Returns -1 unless {@code key} has a small, synced record with leaves. */
  private int findReadableOrdinal(DocumentKey key) {
    int ordinal = keys.findOrdinal(key);
    return ordinal >= 0
            && (keys.getFlags(ordinal) & ShardStore.HAS_LEAVES) != 0
            && keys.getSizeBytes(ordinal) < ShardStore.LARGE_RECORD_BYTES
            && keys.getPosition(ordinal) < log.getSyncedPosition()
        ? ordinal
        : -1;
  }

  /**
   * Applies {@code decoder} to the index in {@code ordinals} and the record of each. The result has
   * null for a record that is not intact, needs another one, or is no longer current.
   */
  private <T> CompletableFuture<List<@Nullable T>> readCurrentRecords(
      IntArrayList ordinals, BiFunction<Integer, LogRecord, T> decoder) {
    List<@Nullable T> results = new ArrayList<>(Collections.nCopies(ordinals.size(), null));
    if (ordinals.isEmpty()) {
      return completedFuture(results);
    }
    long[] positions = ordinals.intStream().mapToLong(keys::getPosition).toArray();
    int[] sizes = ordinals.intStream().map(keys::getSizeBytes).toArray();
    RecordRangeReader.RecordVisitor visitor =
        (index, record) -> {
          if (!DataRecords.hasParts(record)) {
            results.set(index, decoder.apply(index, record));
          }
        };
    return log.getFiles()
        .run(view -> RecordRangeReader.readRecords(view, positions, sizes, visitor))
        .exceptionallyCompose(log::handleReadFailure)
        .thenApply(
            _ -> {
              if (shard.isDropped()) {
                throw shard.createDroppedFailure();
              }
              for (int index = 0; index < positions.length; index++) {
                if (keys.getPosition(ordinals.getInt(index)) != positions[index]) {
                  results.set(index, null);
                }
              }
              return results;
            });
  }
}
