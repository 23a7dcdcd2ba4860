package io.purgedb.http.auth;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.model.DatabaseException;
import io.purgedb.transport.LeaseFence;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits how long the cached {@code _security} of a database grants access: for one {@link
 * MetadataService#ACCESS_LEASE} from the start of a {@link MetadataService#readFromQuorum}, and
 * while the cache is not behind the {@link LeaseFence}. Thread-safe.
 */
public final class AccessLeases {
  private static final long LEASE_NANOS = MetadataService.ACCESS_LEASE.toNanos();
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_CLOSURE_WAIT_SECONDS = 5;
  private static final CompletableFuture<?> VALID = CompletableFuture.completedFuture(null);

  private final MetadataService metadata;
  private final LongSupplier nanoClock;
  private final Map<Long, Lease> leasesByDatabaseId = new ConcurrentHashMap<>();
  private final Lease absentDatabaseLease;

  /** Completes at the next change of the metadata. */
  private volatile CompletableFuture<Void> nextChange = new CompletableFuture<>();

  public AccessLeases(MetadataService metadata, LongSupplier nanoClock) {
    this.metadata = metadata;
    this.nanoClock = nanoClock;
    absentDatabaseLease = new Lease(nanoClock.getAsLong());
    metadata.addListener(
        state -> {
          leasesByDatabaseId.keySet().removeIf(id -> state.databases().findById(id) == null);
          CompletableFuture<Void> change = nextChange;
          nextChange = new CompletableFuture<>();
          change.complete(null);
        });
  }

  /**
   * Completes once {@link MetadataService#getCurrent} reflects every change of rights for {@code
   * database} that was acknowledged before this call. Waits while a restore is taking its name.
   * Fails with status 503 without a quorum.
   *
   * @param database null for a database that the cache lacks
   */
  public CompletableFuture<?> awaitLease(@Nullable DatabaseInfo database) {
    CompletableFuture<?> renewal = renewLease(database);
    return database == null ? renewal : renewal.thenCompose(_ -> awaitSuccessor(database));
  }

  /** Takes the lease of the database that serves once no restore has closed {@code database}. */
  private CompletableFuture<?> awaitSuccessor(DatabaseInfo database) {
    if (!RestoreRules.isClosed(metadata.getCurrent(), database)) {
      return VALID;
    }
    CompletableFuture<Boolean> isOpen = new CompletableFuture<>();
    completeWhenOpen(database, isOpen);
    return isOpen
        .completeOnTimeout(false, MAX_CLOSURE_WAIT_SECONDS, TimeUnit.SECONDS)
        .thenCompose(
            hasOpened -> {
              if (!hasOpened) {
                throw DatabaseException.createUnavailable("A restore is replacing the database.");
              }
              return awaitLease(metadata.getCurrent().findServingDatabase(database.name()));
            });
  }

  private void completeWhenOpen(DatabaseInfo database, CompletableFuture<Boolean> isOpen) {
    CompletableFuture<Void> change = nextChange;
    if (!RestoreRules.isClosed(metadata.getCurrent(), database)) {
      isOpen.complete(true);
    } else if (!isOpen.isDone()) {
      change.thenRun(() -> completeWhenOpen(database, isOpen));
    }
  }

  private CompletableFuture<?> renewLease(@Nullable DatabaseInfo database) {
    long nowNanos = nanoClock.getAsLong();
    Lease lease =
        database == null
            ? absentDatabaseLease
            : leasesByDatabaseId.computeIfAbsent(database.id(), _ -> new Lease(nowNanos));
    long fenceVersion = metadata.getLeaseFence().getVersion();
    // A fence from a diverged history may never be reached, so one later read also satisfies it.
    if (fenceVersion > lease.fenceVersion && fenceVersion > metadata.getCurrent().version()) {
      return lease.requestRenewal(database, nowNanos, fenceVersion);
    }
    long ageNanos = nowNanos - lease.startNanos;
    if (ageNanos < LEASE_NANOS / 2) {
      return VALID;
    }
    // Renewing early keeps the requests to an active database from waiting.
    CompletableFuture<?> renewal = lease.requestRenewal(database, nowNanos, 0);
    return ageNanos < LEASE_NANOS ? VALID : renewal;
  }

  private final class Lease {
    /** The start of the latest read that succeeded. */
    volatile long startNanos;

    /** The highest fence that was known at the start of a read that succeeded. */
    volatile long fenceVersion;

    private long renewalStartNanos;
    private long renewalFenceVersion;
    private CompletableFuture<?> renewal = VALID;

    /** Creates an expired lease. */
    Lease(long nowNanos) {
      startNanos = nowNanos - 2 * LEASE_NANOS;
      renewalStartNanos = startNanos;
    }

    /**
     * Returns a read that started less than half a lease before {@code nowNanos}, and after this
     * node knew {@code minFenceVersion}.
     */
    synchronized CompletableFuture<?> requestRenewal(
        @Nullable DatabaseInfo database, long nowNanos, long minFenceVersion) {
      long maxAgeNanos = renewal.isCompletedExceptionally() ? RETRY_DELAY_NANOS : LEASE_NANOS / 2;
      if (nowNanos - renewalStartNanos >= maxAgeNanos || renewalFenceVersion < minFenceVersion) {
        long knownFenceVersion = metadata.getLeaseFence().getVersion();
        renewalStartNanos = nowNanos;
        renewalFenceVersion = knownFenceVersion;
        renewal =
            (database == null ? metadata.readLatest() : metadata.readFromQuorum(database))
                .thenRun(() -> extendTo(nowNanos, knownFenceVersion));
      }
      return renewal;
    }

    private synchronized void extendTo(long readStartNanos, long knownFenceVersion) {
      fenceVersion = Math.max(fenceVersion, knownFenceVersion);
      if (readStartNanos - startNanos > 0) {
        startNanos = readStartNanos;
      }
    }
  }
}
