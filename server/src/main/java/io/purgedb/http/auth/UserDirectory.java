package io.purgedb.http.auth;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.NameLookup;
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

  /** Returns the error for a user who cannot be authenticated while {@code _users} is a standby. */
  public static DatabaseException createStandbyError() {
    return new DatabaseException(
        503, "standby", "This cluster holds a standby of `_users`. Use the primary cluster.");
  }

  /** Returns the database that serves as {@code _users}, or throws status 503. */
  public static DatabaseInfo getServingDatabase(ClusterMetadata cluster) {
    return switch (NameLookup.lookUpName(cluster, UserDocuments.DATABASE_NAME)) {
      case NameLookup.Serving(DatabaseInfo database) -> database;
      case NameLookup.Closed(DatabaseInfo database) -> database;
      case NameLookup.Standby _ -> throw createStandbyError();
      case NameLookup.Deleting _, NameLookup.Retained _, NameLookup.Absent _ ->
          throw DatabaseException.createUnavailable("_users was deleted during the request.");
    };
  }

  /**
   * Fails with status 503 without a quorum. An absent account is not cached. A standby yields only
   * the accounts that monitor the cluster, and status 503 for any other name.
   */
  CompletableFuture<Optional<Account>> findAccount(String name) {
    return readMetadata()
        .thenCompose(
            cluster -> {
              DatabaseInfo database = findDatabase(cluster);
              if (database == null || !UserDocuments.isValidName(name)) {
                return completedFuture(Optional.empty());
              }
              return accounts
                  .findValue(database, name)
                  .thenApply(
                      found -> {
                        if (!database.getState().isServing()
                            && found
                                .filter(account -> account.roles().contains(Account.METRICS_ROLE))
                                .isEmpty()) {
                          throw createStandbyError();
                        }
                        return found.map(account -> account.withDatabase(database));
                      });
            });
  }

  /**
   * Returns an account for each live leaf of a user, which may remain once a conflict is resolved.
   * Fails with status 503 while {@code _users} is a standby.
   */
  CompletableFuture<List<Account>> listLeafAccounts(String name) {
    return readMetadata()
        .thenCompose(
            cluster -> {
              if (findDatabase(cluster) == null || !UserDocuments.isValidName(name)) {
                return completedFuture(List.of());
              }
              DatabaseInfo database = getServingDatabase(cluster);
              return documents
                  .read(database, UserDocuments.encodeId(name), true)
                  .thenApply(
                      document ->
                          document.leaves().stream()
                              .filter(leaf -> !leaf.isDeleted())
                              .flatMap(leaf -> UserDocuments.parseAccount(name, leaf).stream())
                              .map(account -> account.withDatabase(database))
                              .toList());
            });
  }

  /** Without a lease, the cache may precede the creation, restore or demotion of {@code _users}. */
  private CompletableFuture<ClusterMetadata> readMetadata() {
    ClusterMetadata cached = metadata.getCurrent();
    if (cached.version() == 0) {
      return CompletableFuture.failedFuture(
          DatabaseException.createUnavailable("This node has no metadata yet."));
    }
    return metadataLeases.awaitLease(findDatabase(cached)).thenApply(_ -> metadata.getCurrent());
  }

  /** Returns the database that holds the accounts, or null. */
  private static @Nullable DatabaseInfo findDatabase(ClusterMetadata cluster) {
    NameLookup lookup = NameLookup.lookUpName(cluster, UserDocuments.DATABASE_NAME);
    return switch (lookup) {
      case NameLookup.Serving _, NameLookup.Closed _, NameLookup.Standby _ -> lookup.database();
      case NameLookup.Deleting _, NameLookup.Retained _, NameLookup.Absent _ -> null;
    };
  }
}
