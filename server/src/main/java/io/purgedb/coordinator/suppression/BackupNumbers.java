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
 * order has a number at or below the one that the order read, whatever the clocks say. The order
 * then raises the counter for its {@link FenceRaiser fence}.
 *
 * <p>The counter is the root epoch of a hidden id, which a purge raises. It therefore merges by
 * maximum, is part of the registry, and can be raised on a full disk.
 */
public final class BackupNumbers {
  private static final byte[] COUNTER_ID = SuppressionRecords.createId("backup_number");
  private static final long ORIGIN_SECOND = Instant.parse("2025-01-01T00:00:00Z").getEpochSecond();
  private static final int MAX_CLOCK_NUMBER = 1 << 30;
  private static final int MAX_DELAY_MILLIS = 1000;

  private BackupNumbers() {}

  /** Returns a number above every one that an order has read. */
  public static CompletableFuture<Integer> allocateNumber(
      EventLoop loop, DocumentService documents, DatabaseInfo database) {
    SuppressionRecords records = new SuppressionRecords(loop, documents, database);
    return readNumber(records)
        .thenComposeAsync(previous -> allocatePacedNumber(records, previous), loop);
  }

  /**
   * The number follows the clock if it can. A restored registry may predate the last backup of the
   * lost database, and nothing else orders that backup before the orders that follow the restore.
   */
  static CompletableFuture<Integer> computeNextNumber(SuppressionRecords records) {
    return readNumber(records).thenApply(previous -> computeSuccessor(records.loop(), previous));
  }

  /**
   * Raises the counter above {@code previous}, about once a second at most. So the counter does not
   * outrun the clock, and a write that one fence refused completes before the next. Call it on the
   * loop.
   */
  static CompletableFuture<Integer> allocatePacedNumber(SuppressionRecords records, int previous) {
    EventLoop loop = records.loop();
    int number = computeSuccessor(loop, previous);
    long delayMillis = TimeUnit.SECONDS.toMillis(ORIGIN_SECOND + previous) - loop.getEpochMillis();
    return loop.delay(TimeUnit.MILLISECONDS.toNanos(Math.clamp(delayMillis, 0, MAX_DELAY_MILLIS)))
        .thenCompose(_ -> records.documents().edit(records.database(), createCounterEdit(number)))
        .thenApply(_ -> number);
  }

  private static int computeSuccessor(EventLoop loop, int previous) {
    return computeSuccessor(loop.getEpochMillis(), previous);
  }

  static int computeSuccessor(long epochMillis, int previous) {
    long second = TimeUnit.MILLISECONDS.toSeconds(epochMillis);
    return Math.max(previous, Math.clamp(second - ORIGIN_SECOND, 0, MAX_CLOCK_NUMBER)) + 1;
  }

  /**
   * Only the clock orders an entry after the backups that another cluster took of this database.
   */
  static CompletableFuture<Integer> readEntryNumber(SuppressionRecords records) {
    return readNumber(records)
        .thenApply(number -> Math.max(number, computeSuccessor(records.loop(), 0)));
  }

  static CompletableFuture<Integer> readNumber(SuppressionRecords records) {
    return records.readCounter(COUNTER_ID);
  }

  public static boolean isCounter(DatabaseInfo database, Document state) {
    return state.key().equals(database.computeKey(COUNTER_ID));
  }

  static Edit createCounterEdit(int number) {
    return new Edit.PurgeAll(COUNTER_ID, number - 1);
  }
}
