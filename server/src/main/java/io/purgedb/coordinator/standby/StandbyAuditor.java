package io.purgedb.coordinator.standby;

import io.purgedb.coordinator.backup.BackupContext;
import io.purgedb.coordinator.erasure.UnerasedDisk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Erases the saved orders of the primary in a standby. Its state is used on the loop. */
final class StandbyAuditor {
  private record OrderKey(long databaseId, long term, String auditId) {}

  private static final class Progress {
    /** A pass with this number started after the order was saved. */
    final long requiredPassCount;

    @Nullable CompletableFuture<List<UnerasedDisk>> erasure;
    long lastRequestNanos;

    Progress(long requiredPassCount) {
      this.requiredPassCount = requiredPassCount;
    }
  }

  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final BackupContext context;
  private final Map<OrderKey, Progress> progressByOrder = new HashMap<>();

  StandbyAuditor(BackupContext context) {
    this.context = context;
  }

  /** Advances the erasure of {@code auditIds}, and returns those that are finished. */
  CompletableFuture<PeerProtocol.ErasedOrders> auditOrders(
      StandbyRecords records, List<String> auditIds) {
    return records
        .readCheckpoint()
        .thenApplyAsync(
            checkpoint -> advanceOrders(records, auditIds, checkpoint.passCount()), context.loop());
  }

  private PeerProtocol.ErasedOrders advanceOrders(
      StandbyRecords records, List<String> auditIds, long passCount) {
    long nowNanos = context.loop().getNanos();
    progressByOrder
        .values()
        .removeIf(each -> nowNanos - each.lastRequestNanos > IDLE_TIMEOUT_NANOS);
    Map<String, List<UnerasedDisk>> disksByAuditId = new TreeMap<>();
    for (String auditId : auditIds) {
      // The next pass may have started already. The one after it reads the next one's number first.
      Progress progress =
          progressByOrder.computeIfAbsent(
              new OrderKey(records.database().id(), records.term(), auditId),
              _ -> new Progress(passCount + 2));
      progress.lastRequestNanos = nowNanos;
      CompletableFuture<List<UnerasedDisk>> erasure = progress.erasure;
      if (erasure != null && erasure.state() == Future.State.SUCCESS) {
        disksByAuditId.put(auditId, erasure.resultNow());
      } else if (passCount >= progress.requiredPassCount && (erasure == null || erasure.isDone())) {
        progress.erasure =
            records
                .markOrderReceived(auditId)
                .thenCompose(
                    _ ->
                        context
                            .erasures()
                            .getLinkedOrders()
                            .awaitErasure(records.database(), auditId));
      }
    }
    return new PeerProtocol.ErasedOrders(disksByAuditId);
  }
}
