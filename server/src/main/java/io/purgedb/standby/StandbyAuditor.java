package io.purgedb.standby;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.backup.BackupContext;
import io.purgedb.erasure.LinkedOrders;
import io.purgedb.erasure.SavedOrder;
import io.purgedb.erasure.UnerasedDisk;
import io.purgedb.model.DatabaseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Erases the saved orders of the primary in a standby. Its state is used on the loop. */
final class StandbyAuditor {
  private record AuditKey(long databaseId, long term, SavedOrder order) {}

  private record Audit(CompletableFuture<List<UnerasedDisk>> erasure, long lastRequestNanos) {}

  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final BackupContext context;
  private final Map<AuditKey, Audit> audits = new HashMap<>();

  StandbyAuditor(BackupContext context) {
    this.context = context;
  }

  /**
   * Starts the audit of each order that the standby has received, and returns the finished ones.
   */
  CompletableFuture<PeerProtocol.ErasedOrders> auditOrders(
      StandbyRecords records, List<SavedOrder> orders) {
    return CompletableFuture.supplyAsync(() -> advanceAudits(records, orders), context.loop());
  }

  private PeerProtocol.ErasedOrders advanceAudits(StandbyRecords records, List<SavedOrder> orders) {
    long nowNanos = context.loop().getNanos();
    audits.values().removeIf(audit -> nowNanos - audit.lastRequestNanos() > IDLE_TIMEOUT_NANOS);
    List<LinkedOrders.ErasedOrder> erased = new ArrayList<>();
    for (SavedOrder order : orders) {
      AuditKey key = new AuditKey(records.database().id(), records.term(), order);
      Audit audit = audits.get(key);
      CompletableFuture<List<UnerasedDisk>> erasure =
          audit == null || audit.erasure().isCompletedExceptionally()
              ? startAudit(records, order)
              : audit.erasure();
      audits.put(key, new Audit(erasure, nowNanos));
      if (erasure.state() == Future.State.SUCCESS) {
        erased.add(new LinkedOrders.ErasedOrder(order, erasure.resultNow()));
      }
    }
    return new PeerProtocol.ErasedOrders(erased);
  }

  private CompletableFuture<List<UnerasedDisk>> startAudit(
      StandbyRecords records, SavedOrder order) {
    return records
        .findReceivedOrder(order.id())
        .thenCompose(
            received ->
                received.filter(each -> each.retainedCount() <= order.retainedCount()).isPresent()
                    ? context
                        .erasures()
                        .getLinkedOrders()
                        .awaitErasure(records.database(), order.id())
                    : failedFuture(
                        DatabaseException.createUnavailable("The order has not arrived.")));
  }
}
