package io.purgedb.coordinator.suppression;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.runtime.EventLoop;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Orders backups relative to erasure orders. A backup raises a counter before its first read, and
 * an order reads the counter after its last purge. So a backup that may hold content from before an
 * order has a number at or below the one that the order read, whatever the clocks say.
 *
 * <p>The counter is the root epoch of a hidden id, which a purge raises. It therefore merges by
 * maximum, is part of the registry, and can be raised on a full disk.
 */
public final class BackupNumbers {
  private static final byte[] COUNTER_ID = SuppressionRecords.createId("backup_number");
  private static final long ORIGIN_SECOND = Instant.parse("2025-01-01T00:00:00Z").getEpochSecond();
  private static final int MAX_CLOCK_NUMBER = 1 << 30;

  private BackupNumbers() {}

  /** Returns a number above every one that an order has read. */
  public static CompletableFuture<Integer> allocateNumber(
      EventLoop loop, DocumentService documents, DatabaseInfo database) {
    return computeNextNumber(new SuppressionRecords(loop, documents, database))
        .thenCompose(
            number -> documents.edit(database, createCounterEdit(number)).thenApply(_ -> number));
  }

  /**
   * The number follows the clock if it can. A restored registry may predate the last backup of the
   * lost database, and nothing else orders that backup before the orders that follow the restore.
   */
  static CompletableFuture<Integer> computeNextNumber(SuppressionRecords records) {
    long second = TimeUnit.MILLISECONDS.toSeconds(records.loop().getEpochMillis());
    int clockNumber = Math.clamp(second - ORIGIN_SECOND, 0, MAX_CLOCK_NUMBER);
    return readNumber(records).thenApply(previous -> Math.max(previous, clockNumber) + 1);
  }

  static CompletableFuture<Integer> readNumber(SuppressionRecords records) {
    return records
        .documents()
        .read(records.database(), COUNTER_ID, false)
        .thenApply(counter -> counter.covers().getRootEpoch());
  }

  public static boolean isCounter(DatabaseInfo database, Document state) {
    return state.key().equals(database.computeKey(COUNTER_ID));
  }

  static Edit createCounterEdit(int number) {
    return new Edit.PurgeAll(COUNTER_ID, number - 1);
  }
}
