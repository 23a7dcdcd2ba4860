package io.purgedb.http.auth;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.DatabaseException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads accounts from {@code _users}. A result is reused for one lease, counted from the start of
 * its quorum read, and {@link UserWriter} acknowledges a change one lease after it was saved. So no
 * node admits a request with an account that an acknowledged change has replaced.
 */
public final class UserDirectory {
  public static final Duration LEASE = Duration.ofSeconds(1);

  private static final long LEASE_NANOS = LEASE.toNanos();
  private static final int MAX_LEASE_COUNT = 65_536;

  private record Lease(
      long databaseId,
      long startNanos,
      CompletableFuture<Optional<Account>> account,
      AtomicBoolean isRenewing) {}

  private final MetadataService metadata;
  private final DocumentService documents;
  private final LongSupplier nanoClock;
  private final AccessLeases metadataLeases;
  private final Map<String, Lease> leasesByName = new ConcurrentHashMap<>();

  public UserDirectory(
      MetadataService metadata, DocumentService documents, LongSupplier nanoClock) {
    this.metadata = metadata;
    this.documents = documents;
    this.nanoClock = nanoClock;
    metadataLeases = new AccessLeases(metadata, nanoClock);
  }

  /** Fails with status 503 without a quorum. An absent account is not cached. */
  CompletableFuture<Optional<Account>> findAccount(String name) {
    ClusterMetadata cluster = metadata.getCurrent();
    if (cluster.version() == 0) {
      return CompletableFuture.failedFuture(
          DatabaseException.createUnavailable("This node has no metadata yet."));
    }
    DatabaseInfo cached = cluster.databases().get(UserDocuments.DATABASE_NAME);
    return findAccount(cached, name)
        .thenCompose(
            found -> found.isPresent() ? completedFuture(found) : confirmAbsence(cached, name));
  }

  private CompletableFuture<Optional<Account>> findAccount(
      @Nullable DatabaseInfo database, String name) {
    if (database == null) {
      return completedFuture(Optional.empty());
    }
    long nowNanos = nanoClock.getAsLong();
    Lease lease = leasesByName.get(name);
    if (lease == null
        || lease.databaseId() != database.id()
        || nowNanos - lease.startNanos() >= LEASE_NANOS) {
      return readAccount(database, name, nowNanos);
    }
    // Renewing early keeps the requests of an active user from waiting.
    if (nowNanos - lease.startNanos() >= LEASE_NANOS / 2 && !lease.isRenewing().getAndSet(true)) {
      readAccount(database, name, nowNanos);
    }
    return lease.account();
  }

  /** The cached metadata may precede the creation of the current {@code _users}. */
  private CompletableFuture<Optional<Account>> confirmAbsence(
      @Nullable DatabaseInfo cached, String name) {
    return metadataLeases
        .awaitLease(cached)
        .thenCompose(
            _ -> {
              DatabaseInfo current =
                  metadata.getCurrent().databases().get(UserDocuments.DATABASE_NAME);
              return cached != null && current != null && cached.id() == current.id()
                  ? completedFuture(Optional.empty())
                  : findAccount(current, name);
            });
  }

  private CompletableFuture<Optional<Account>> readAccount(
      DatabaseInfo database, String name, long startNanos) {
    if (!UserDocuments.isValidName(name)) {
      return completedFuture(Optional.empty());
    }
    return documents
        .read(database, UserDocuments.encodeId(name), false)
        .thenApply(
            document -> {
              Optional<Account> account = UserDocuments.findAccount(name, document);
              if (leasesByName.size() >= MAX_LEASE_COUNT) {
                leasesByName.clear();
              }
              if (account.isPresent()) {
                leasesByName.put(
                    name,
                    new Lease(
                        database.id(), startNanos, completedFuture(account), new AtomicBoolean()));
              } else {
                leasesByName.remove(name);
              }
              return account;
            });
  }
}
