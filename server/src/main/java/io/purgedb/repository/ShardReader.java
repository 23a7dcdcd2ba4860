package io.purgedb.repository;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentSizes;
import io.purgedb.model.RuleId;
import io.purgedb.transfer.FrameSink;
import io.purgedb.transfer.TransferFrame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decrypts the versions of one table, as the frames of a backup. Not thread-safe. */
public final class ShardReader {
  private static final int MAX_BATCH_BYTES = 512 << 10;

  /** Skipped versions count too, because a restore discards a client that sends nothing. */
  private static final int MAX_BATCH_COUNT = 256;

  private final StoredObjects objects;
  private final Manifest.StoredObject table;
  private final Set<RuleId> orderIds;
  private final Predicate<byte[]> isSelectedId;
  private final FrameSink sink;
  private final List<Document> batch = new ArrayList<>();
  private long batchBytes;
  private int visitedCount;

  /** {@code orderIds} are the orders with a receipt, which alone remain in the covers. */
  public ShardReader(
      StoredObjects objects,
      Manifest.StoredObject table,
      Set<RuleId> orderIds,
      Predicate<byte[]> isSelectedId,
      FrameSink sink) {
    this.objects = objects;
    this.table = table;
    this.orderIds = orderIds;
    this.isSelectedId = isSelectedId;
    this.sink = sink;
  }

  /** Reads the covers and the hidden documents. */
  public void readRegistry() throws IOException, InterruptedException {
    for (Document entry : objects.readTable(table).registry()) {
      addState(entry.retainOrderIds(orderIds));
    }
    flushBatch();
  }

  /** Reads the documents of one backup, or of all if {@code backupNumber} is null. */
  public void readDocuments(@Nullable Integer backupNumber)
      throws IOException, InterruptedException {
    readVersions(version -> backupNumber == null || version.isInBackup(backupNumber), true);
  }

  /**
   * Reads the states of the backup {@code laterNumber} that the backup {@code earlierNumber} lacks,
   * without chunks.
   */
  public void readLaterStates(int earlierNumber, int laterNumber)
      throws IOException, InterruptedException {
    readVersions(
        version -> version.isInBackup(laterNumber) && !version.isInBackup(earlierNumber), false);
  }

  private void readVersions(Predicate<KeyTable.Version> isSelected, boolean readsChunks)
      throws IOException, InterruptedException {
    try (Packs packs = new Packs(objects.store())) {
      for (KeyTable.Version version : objects.readTable(table).versions()) {
        if (!isSelected.test(version)) {
          continue;
        }
        Document state = packs.readState(version).retainOrderIds(orderIds);
        if (!isSelectedId.test(state.id())) {
          countVersion();
        } else if (readsChunks && version.extents().size() > 1) {
          sink.acceptFrame(new TransferFrame.OwnerStart(state));
          for (KeyTable.Extent chunk : version.extents().subList(1, version.extents().size())) {
            sink.acceptFrame(
                new TransferFrame.Chunk(state.key(), packs.readBlock(version.key(), chunk)));
          }
          sink.acceptFrame(new TransferFrame.OwnerEnd(state));
        } else {
          addState(state);
        }
      }
    }
    flushBatch();
  }

  private void addState(Document state) throws IOException, InterruptedException {
    batch.add(state);
    batchBytes += DocumentSizes.estimateEncodedBytes(state);
    countVersion();
  }

  private void countVersion() throws IOException, InterruptedException {
    if (++visitedCount >= MAX_BATCH_COUNT || batchBytes >= MAX_BATCH_BYTES) {
      flushBatch();
    }
  }

  private void flushBatch() throws IOException, InterruptedException {
    sink.acceptFrame(new TransferFrame.States(List.copyOf(batch)));
    batch.clear();
    batchBytes = 0;
    visitedCount = 0;
  }
}
