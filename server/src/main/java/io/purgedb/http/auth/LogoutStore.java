package io.purgedb.http.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Stores the {@link EndedSessions} of each user in a local document of {@code _users}, whose id has
 * a keyed hash of the name. Those of the server administrator, who needs no quorum to authenticate,
 * are a cluster property. Thread-safe.
 */
final class LogoutStore {
  private static final String ID_PREFIX = "_local/logouts-";
  private static final String ADMIN_PROPERTY = "admin_logouts";
  private static final int MAX_ATTEMPT_COUNT = 16;

  private final MetadataService metadata;
  private final DocumentService documents;
  private final LeasedDocuments<EndedSessions> cache;
  private final Executor afterLease = LeasedDocuments.createExpiryExecutor(UserDirectory.LEASE);

  LogoutStore(MetadataService metadata, DocumentService documents, LongSupplier nanoClock) {
    this.metadata = metadata;
    this.documents = documents;
    cache =
        new LeasedDocuments<>(
            documents, nanoClock, ID_PREFIX, (_, document) -> Optional.of(mergeLeaves(document)));
  }

  CompletableFuture<EndedSessions> readEndedSessions(Account account) {
    if (account.isServerAdmin()) {
      return completedFuture(
          EndedSessions.parseJson(metadata.getCurrent().properties().get(ADMIN_PROPERTY)));
    }
    DatabaseInfo database = getUsersDatabase();
    return cache.findValue(database, hashName(database, account)).thenApply(Optional::orElseThrow);
  }

  /** Completes once the nodes refuse the session, or fails with status 503. */
  CompletableFuture<Void> endSession(Account account, long sessionId, Instant now) {
    return saveLogout(account, sessionId, now, 1).thenRunAsync(() -> {}, afterLease);
  }

  private CompletableFuture<Void> saveLogout(
      Account account, long sessionId, Instant now, int attemptNumber) {
    CompletableFuture<Void> attempt =
        account.isServerAdmin()
            ? metadata.readLatest().thenCompose(state -> updateProperty(state, sessionId, now))
            : updateDocument(account, sessionId, now);
    return attempt.exceptionallyCompose(
        failure -> {
          if (DatabaseException.hasStatus(failure, 409) && attemptNumber < MAX_ATTEMPT_COUNT) {
            return saveLogout(account, sessionId, now, attemptNumber + 1);
          }
          throw DatabaseException.createUnavailable(
              "Copies of the cookie may still be valid: "
                  + DatabaseException.unwrap(failure).getMessage());
        });
  }

  private CompletableFuture<Void> updateProperty(
      ClusterMetadata state, long sessionId, Instant now) {
    String stored = state.properties().get(ADMIN_PROPERTY);
    String json = EndedSessions.parseJson(stored).addSession(sessionId, now).formatJson();
    return metadata
        .submit(new MetadataCommand.SetClusterProperty(ADMIN_PROPERTY, stored, json))
        .thenRun(() -> {});
  }

  private CompletableFuture<Void> updateDocument(Account account, long sessionId, Instant now) {
    DatabaseInfo database = getUsersDatabase();
    byte[] id = (ID_PREFIX + hashName(database, account)).getBytes(UTF_8);
    return documents
        .read(database, id, false)
        .thenCompose(
            document -> {
              Leaf winner = document.getWinner();
              String json = mergeLeaves(document).addSession(sessionId, now).formatJson();
              Content content = new Content(false, json.getBytes(UTF_8), new byte[0]);
              return documents.edit(
                  database,
                  new Edit.Update(id, winner == null ? null : winner.revision(), content));
            })
        .thenRun(() -> {});
  }

  /** Logouts on both sides of a fault are conflicts, so every live leaf counts. */
  private static EndedSessions mergeLeaves(Document document) {
    return document.leaves().stream()
        .filter(leaf -> !leaf.isDeleted())
        .map(leaf -> EndedSessions.parseJson(new String(leaf.content().body(), UTF_8)))
        .reduce(EndedSessions.NONE, EndedSessions::mergeSessions);
  }

  private static String hashName(DatabaseInfo database, Account account) {
    return Long.toHexString(database.computeKey(UserDocuments.encodeId(account.name())).low());
  }

  private DatabaseInfo getUsersDatabase() {
    DatabaseInfo database = metadata.getCurrent().databases().get(UserDocuments.DATABASE_NAME);
    if (database == null) {
      throw DatabaseException.createUnavailable("_users was deleted during the request.");
    }
    return database;
  }
}
