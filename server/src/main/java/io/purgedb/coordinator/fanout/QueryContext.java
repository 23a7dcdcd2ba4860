package io.purgedb.coordinator.fanout;

import io.purgedb.runtime.scheduler.TenantIds;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What the shard queries of one request share. Thread-safe. */
public final class QueryContext {
  /** For the server's own queries, which are neither cancelled nor refused for a backlog. */
  public static final QueryContext INTERNAL = new QueryContext(() -> {}, () -> false);

  static {
    INTERNAL.avoidedNodes = new BitSet();
  }

  /** Throws the request's error once it needs no result. */
  final Runnable checkNotCancelled;

  /** Whether the request may be refused, before its first message, for a backlog on the copies. */
  final BooleanSupplier isSheddable;

  /**
   * Null until the request is admitted. Then the nodes that had a backlog at that time, so that its
   * later queries go to the same copies, which have its data cached. The set is immutable.
   */
  volatile @Nullable BitSet avoidedNodes;

  /** Set before {@link #avoidedNodes}, and kept for the same reason. */
  volatile LoadBalance balance = LoadBalance.NONE;

  /** See {@link TenantIds}. */
  final long tenantId;

  /** Creates a context without a tenant. */
  public QueryContext(Runnable checkNotCancelled, BooleanSupplier isSheddable) {
    this(checkNotCancelled, isSheddable, TenantIds.ALL);
  }

  /** Any thread may call the arguments. */
  public QueryContext(Runnable checkNotCancelled, BooleanSupplier isSheddable, long tenantId) {
    this.tenantId = tenantId;
    this.checkNotCancelled = checkNotCancelled;
    this.isSheddable = isSheddable;
  }
}
