package io.purgedb.http.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Document;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;

/**
 * Caches the parsed documents with one id prefix for one {@link UserDirectory#LEASE}, counted from
 * the start of each quorum read. Thread-safe.
 */
final class LeasedDocuments<T> {
  private static final long LEASE_NANOS = UserDirectory.LEASE.toNanos();
  private static final int MAX_LEASE_COUNT = 65_536;

  private record Lease<T>(
      long databaseId,
      long startNanos,
      CompletableFuture<Optional<T>> value,
      AtomicBoolean isRenewing) {}

  private final DocumentService documents;
  private final LongSupplier nanoClock;
  private final String idPrefix;
  private final BiFunction<String, Document, Optional<T>> parser;
  private final Map<String, Lease<T>> leasesByName = new ConcurrentHashMap<>();

  LeasedDocuments(
      DocumentService documents,
      LongSupplier nanoClock,
      String idPrefix,
      BiFunction<String, Document, Optional<T>> parser) {
    this.documents = documents;
    this.nanoClock = nanoClock;
    this.idPrefix = idPrefix;
    this.parser = parser;
  }

  /** Fails with status 503 without a quorum. An empty result is not cached. */
  CompletableFuture<Optional<T>> findValue(DatabaseInfo database, String name) {
    long nowNanos = nanoClock.getAsLong();
    Lease<T> lease = leasesByName.get(name);
    if (lease == null
        || lease.databaseId() != database.id()
        || nowNanos - lease.startNanos() >= LEASE_NANOS) {
      return readValue(database, name, nowNanos);
    }
    // Renewing early keeps the requests of an active user from waiting.
    if (nowNanos - lease.startNanos() >= LEASE_NANOS / 2 && !lease.isRenewing().getAndSet(true)) {
      readValue(database, name, nowNanos);
    }
    return lease.value();
  }

  private CompletableFuture<Optional<T>> readValue(
      DatabaseInfo database, String name, long startNanos) {
    return documents
        .read(database, (idPrefix + name).getBytes(UTF_8), true)
        .thenApply(
            document -> {
              Optional<T> value = parser.apply(name, document);
              if (leasesByName.size() >= MAX_LEASE_COUNT) {
                leasesByName.clear();
              }
              if (value.isPresent()) {
                leasesByName.put(
                    name,
                    new Lease<>(
                        database.id(), startNanos, completedFuture(value), new AtomicBoolean()));
              } else {
                leasesByName.remove(name);
              }
              return value;
            });
  }
}
