package io.purgedb.http.auth;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.UserLease;
import io.purgedb.users.Account;
import io.purgedb.users.UserDocuments;
import io.purgedb.users.UserWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads accounts from {@code _users}. A result is reused for one lease, counted from the start of
 * its quorum read, and {@link UserWriter} acknowledges a change one lease after it was saved. So no
 * node admits a request with an account that an acknowledged change has replaced.
 */
public final class UserDirectory {
  public static final Duration LEASE = UserLease.DURATION;

  private final MetadataService metadata;
  private final DocumentService documents;
  private final AccessLeases metadataLeases;
  private final LeasedDocuments<Account> accounts;
  private final LogoutStore logouts;

  public UserDirectory(
      MetadataService metadata, DocumentService documents, LongSupplier nanoClock) {
    this.metadata = metadata;
    this.documents = documents;
    metadataLeases = new AccessLeases(metadata, nanoClock);
    accounts =
        new LeasedDocuments<>(
            documents, nanoClock, UserDocuments.ID_PREFIX, UserDocuments::findAccount);
    logouts = new LogoutStore(metadata, documents, nanoClock);
  }

  LogoutStore getLogouts() {
    return logouts;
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
    return database == null || !UserDocuments.isValidName(name)
        ? completedFuture(Optional.empty())
        : accounts
            .findValue(database, name)
            .thenApply(found -> found.map(account -> account.withDatabase(database)));
  }

  /**
   * Returns an account for each live leaf of a user, which may remain once a conflict is resolved.
   */
  CompletableFuture<List<Account>> listLeafAccounts(String name) {
    DatabaseInfo database = metadata.getCurrent().databases().get(UserDocuments.DATABASE_NAME);
    if (database == null || !UserDocuments.isValidName(name)) {
      return completedFuture(List.of());
    }
    return documents
        .read(database, UserDocuments.encodeId(name), true)
        .thenApply(
            document ->
                document.leaves().stream()
                    .filter(leaf -> !leaf.isDeleted())
                    .flatMap(leaf -> UserDocuments.parseAccount(name, leaf).stream())
                    .map(account -> account.withDatabase(database))
                    .toList());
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
}
