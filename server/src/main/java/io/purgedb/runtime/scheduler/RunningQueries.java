package io.purgedb.runtime.scheduler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The queries that one node coordinates, by tenant. Thread-safe. See journal/fair-shares.md. */
public final class RunningQueries {
  /** A slow query. {@code route} is a method and a path pattern, so it has no content. */
  public record Description(long id, Tenant tenant, String route, long durationMillis) {}

  /** The scans of one tenant that read a batch at the same time. */
  public static final int MAX_SCAN_COUNT = 8;

  private static final Logger LOGGER = LoggerFactory.getLogger(RunningQueries.class);
  private static final long SLOW_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_LOG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final class TenantState {
    final LinkedHashMap<Query, CompletableFuture<Void>> waitingScans = new LinkedHashMap<>();
    int queryCount;
    int scanCount;
  }

  private final LongSupplier clock;

  // Guarded by this.
  private final Map<Long, Query> queriesById = new LinkedHashMap<>();
  private final Map<Tenant, TenantState> statesByTenant = new HashMap<>();
  private long nextId;
  private long nextLogNanos;
  private long unloggedCount;

  /** {@code firstId} should differ from the ids of earlier processes. */
  public RunningQueries(LongSupplier clock, long firstId) {
    this.clock = clock;
    nextId = firstId;
    nextLogNanos = clock.getAsLong();
  }

  /** Requires a later {@link Query#finishQuery}. */
  public synchronized Query startQuery(Tenant tenant, String method, String pathPattern) {
    TenantState state = statesByTenant.computeIfAbsent(tenant, _ -> new TenantState());
    state.queryCount++;
    Query query = new Query(nextId++, tenant, state, method, pathPattern);
    queriesById.put(query.id, query);
    return query;
  }

  /**
   * Returns whether {@code tenant} would have at most half of the average tenant's queries with one
   * more. An overload is then that of other tenants.
   */
  public synchronized boolean isBelowFairShare(Tenant tenant) {
    TenantState state = statesByTenant.get(tenant);
    long queryCount = state == null ? 1 : state.queryCount + 1;
    int tenantCount = statesByTenant.size() + (state == null ? 1 : 0);
    return 2 * queryCount * tenantCount <= queriesById.size();
  }

  /** Returns the queries that have run for a second, the oldest first. */
  public synchronized List<Description> listSlowQueries() {
    List<Description> descriptions = new ArrayList<>();
    for (Query query : queriesById.values()) {
      if (query.isSlow()) {
        descriptions.add(query.createDescription());
      }
    }
    return descriptions;
  }

  /** Returns whether the query {@code id} is running. It fails before its next batch. */
  public synchronized boolean cancelQuery(long id) {
    Query query = queriesById.get(id);
    if (query != null) {
      query.isCancelled = true;
    }
    return query != null;
  }

  /** One request, from the end of its body to the end of its response. */
  public final class Query {
    private final long id;
    private final Tenant tenant;
    private final TenantState state;
    private final String method;
    private final String pathPattern;
    private final long startNanos = clock.getAsLong();
    private volatile boolean isCancelled;
    private boolean hasScanPermit;

    private Query(long id, Tenant tenant, TenantState state, String method, String pathPattern) {
      this.id = id;
      this.tenant = tenant;
      this.state = state;
      this.method = method;
      this.pathPattern = pathPattern;
    }

    public boolean isCancelled() {
      return isCancelled;
    }

    /**
     * Returns whether an overload of the copies may refuse this query. It may be that of another
     * database or tenant, so the only query of a database and those within a fair share pass.
     */
    public boolean isSheddable() {
      synchronized (RunningQueries.this) {
        return 2L * state.queryCount * statesByTenant.size() > queriesById.size()
            && queriesById.values().stream()
                .anyMatch(
                    other ->
                        other.id != id
                            && other.tenant.databaseName().equals(tenant.databaseName()));
      }
    }

    /** Passes a held permit on, and completes on any thread once the query has one again. */
    public CompletableFuture<Void> awaitScanPermit() {
      releaseScanPermit();
      CompletableFuture<Void> grant = new CompletableFuture<>();
      synchronized (RunningQueries.this) {
        if (state.scanCount < MAX_SCAN_COUNT) {
          state.scanCount++;
          hasScanPermit = true;
          grant.complete(null);
        } else {
          state.waitingScans.put(this, grant);
        }
      }
      return grant;
    }

    /** Also cancels a pending wait, whose future then never completes. */
    public void releaseScanPermit() {
      Map.Entry<Query, CompletableFuture<Void>> next;
      synchronized (RunningQueries.this) {
        if (!hasScanPermit) {
          state.waitingScans.remove(this);
          return;
        }
        hasScanPermit = false;
        next = state.waitingScans.pollFirstEntry();
        if (next == null) {
          state.scanCount--;
          return;
        }
        next.getKey().hasScanPermit = true;
      }
      next.getValue().complete(null);
    }

    /** The log omits the user's name, which a purge of the user must erase. */
    public void finishQuery() {
      releaseScanPermit();
      long skippedCount;
      synchronized (RunningQueries.this) {
        queriesById.remove(id);
        if (--state.queryCount == 0) {
          statesByTenant.remove(tenant);
        }
        if (!isSlow()) {
          return;
        }
        if (clock.getAsLong() - nextLogNanos < 0) {
          unloggedCount++;
          return;
        }
        nextLogNanos = clock.getAsLong() + MIN_LOG_INTERVAL_NANOS;
        skippedCount = unloggedCount;
        unloggedCount = 0;
      }
      Description description = createDescription();
      LOGGER.info(
          "Slow query: route=\"{}\" database={} duration_ms={} cancelled={} skipped_entries={}",
          description.route(),
          tenant.databaseName(),
          description.durationMillis(),
          isCancelled,
          skippedCount);
    }

    private boolean isSlow() {
      return clock.getAsLong() - startNanos >= SLOW_NANOS;
    }

    private Description createDescription() {
      return new Description(
          id,
          tenant,
          method + " " + pathPattern,
          TimeUnit.NANOSECONDS.toMillis(clock.getAsLong() - startNanos));
    }
  }
}
