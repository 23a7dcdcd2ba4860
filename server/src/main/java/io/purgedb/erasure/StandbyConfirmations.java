package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.lifecycle.DatabaseState.Linked;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.runtime.EventLoop;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Tracks which audited orders of one database its standby has erased. Use it on the loop. */
final class StandbyConfirmations {
  private record Confirmation(String linkId, long term, List<UnerasedDisk> disks) {}

  private static final int MAX_REQUESTED_ORDER_COUNT = 1024;

  private final EventLoop loop;
  private final CompletableFuture<LinkedOrders.StandbyAudit> audit;
  private final Map<SavedOrder, Confirmation> confirmationsByOrder = new HashMap<>();
  private CompletableFuture<?> request = completedFuture(null);

  StandbyConfirmations(EventLoop loop, CompletableFuture<LinkedOrders.StandbyAudit> audit) {
    this.loop = loop;
    this.audit = audit;
  }

  /** Asks about the first of {@code orders} in the background, and forgets all other orders. */
  void pollStandby(DatabaseInfo database, Set<SavedOrder> orders) {
    confirmationsByOrder.keySet().retainAll(orders);
    List<SavedOrder> awaitedOrders =
        orders.stream()
            .filter(order -> isAwaited(database, order))
            .limit(MAX_REQUESTED_ORDER_COUNT)
            .toList();
    if (request.isDone()
        && !awaitedOrders.isEmpty()
        && database.getState() instanceof Linked link) {
      request =
          audit
              .thenCompose(standby -> standby.auditOrders(link, awaitedOrders))
              .thenAcceptAsync(
                  erased ->
                      erased.forEach(
                          each ->
                              confirmationsByOrder.put(
                                  each.order(),
                                  new Confirmation(link.linkId(), link.term(), each.disks()))),
                  loop);
    }
  }

  boolean isAwaited(DatabaseInfo database, SavedOrder order) {
    Confirmation confirmation = confirmationsByOrder.get(order);
    return database.getState() instanceof Linked link
        && link.phase().hasStandby()
        && (confirmation == null
            || confirmation.term() != link.term()
            || !confirmation.linkId().equals(link.linkId()));
  }

  /** Returns what the peer cluster may still hold of an order that is not awaited. */
  List<UnerasedDisk> listUnerasedDisks(DatabaseInfo database, SavedOrder order) {
    Set<UnerasedDisk.Cause> causes = EnumSet.noneOf(UnerasedDisk.Cause.class);
    Confirmation confirmation = confirmationsByOrder.get(order);
    if (confirmation != null) {
      confirmation.disks().forEach(disk -> causes.add(disk.cause()));
    }
    if (LinkRules.hasPhase(database, LinkPhase::acceptsHandover)) {
      causes.add(UnerasedDisk.Cause.FORMER_PRIMARY);
    }
    if (database.properties().containsKey(LinkRules.DETACHED_PEER_PROPERTY)) {
      causes.add(UnerasedDisk.Cause.PEER_DETACHED);
    }
    return causes.stream()
        .map(cause -> new UnerasedDisk(Obligation.PEER_CLUSTER_NODE, cause))
        .toList();
  }
}
