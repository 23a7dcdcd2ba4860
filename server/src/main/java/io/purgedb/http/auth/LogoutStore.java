package io.purgedb.http.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.Revocations;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.UserLease;
import io.purgedb.users.Account;
import io.purgedb.users.UserDocuments;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Stores the {@link EndedSessions} of each user in local documents of {@code _users}, whose ids
 * have a keyed hash of the name and the bucket of the session id. Those of the server
 * administrator, who needs no quorum to authenticate, are cluster properties. Thread-safe.
 */
final class LogoutStore {
  private static final String ID_PREFIX = "_local/logouts-";

  private static final int BUCKET_COUNT = 32;
  private static final long RETRY_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private record Session(String userName, long id) {}

  /** Concurrent logouts share a write, so that a void cookie cannot flood the metadata group. */
  private final Map<Session, CompletableFuture<Void>> writesBySession = new ConcurrentHashMap<>();

  private final MetadataService metadata;
  private final DocumentService documents;
  private final LongSupplier nanoClock;
  private final LeasedDocuments<EndedSessions> cache;
  private final Executor afterLease =
      CompletableFuture.delayedExecutor(
          UserLease.EXPIRY_NANOS, TimeUnit.NANOSECONDS, Runnable::run);

  LogoutStore(MetadataService metadata, DocumentService documents, LongSupplier nanoClock) {
    this.metadata = metadata;
    this.documents = documents;
    this.nanoClock = nanoClock;
    cache =
        new LeasedDocuments<>(
            documents, nanoClock, ID_PREFIX, (_, document) -> Optional.of(mergeLeaves(document)));
  }

  CompletableFuture<EndedSessions> readEndedSessions(Account account, long sessionId) {
    if (account.isServerAdmin()) {
      return completedFuture(
          EndedSessions.parseJson(
              metadata.getCurrent().properties().get(formatPropertyName(sessionId))));
    }
    DatabaseInfo database = UserDirectory.getServingDatabase(metadata.getCurrent());
    return cache
        .findValue(
            database, formatIdSuffix(database, UserDocuments.encodeId(account.name()), sessionId))
        .thenApply(Optional::orElseThrow);
  }

  /**
   * Completes once the nodes refuse the session, or fails with status 503. It writes again if the
   * session has ended, because that logout may not be in effect on every node.
   */
  CompletableFuture<Void> endSession(Account account, long sessionId, Instant now) {
    Session session = new Session(account.name(), sessionId);
    CompletableFuture<Void> write = new CompletableFuture<>();
    CompletableFuture<Void> running = writesBySession.putIfAbsent(session, write);
    if (running == null) {
      completedFuture(session)
          .thenCompose(_ -> saveLogout(account, sessionId, now, nanoClock.getAsLong()))
          .whenComplete(
              (_, failure) -> {
                writesBySession.remove(session);
                if (failure == null) {
                  write.complete(null);
                } else {
                  write.completeExceptionally(failure);
                }
              });
    }
    return Objects.requireNonNullElse(running, write).thenCompose(_ -> awaitLeaseExpiry());
  }

  /** Completes once no node uses an account or a logout record that it read before the call. */
  CompletableFuture<Void> awaitLeaseExpiry() {
    return CompletableFuture.runAsync(() -> {}, afterLease);
  }

  private CompletableFuture<Void> saveLogout(
      Account account, long sessionId, Instant now, long startNanos) {
    CompletableFuture<Void> attempt =
        account.isServerAdmin()
            ? metadata.readLatest().thenCompose(state -> updateProperty(state, sessionId, now))
            : updateDocument(account, sessionId, now);
    return attempt.exceptionallyCompose(
        failure -> {
          if (DatabaseException.hasStatus(failure, 409)
              && nanoClock.getAsLong() - startNanos < RETRY_TIMEOUT_NANOS) {
            return saveLogout(account, sessionId, now, startNanos);
          }
          throw DatabaseException.createUnavailable(
              "Copies of the cookie may still be valid: "
                  + DatabaseException.unwrap(failure).getMessage());
        });
  }

  private CompletableFuture<Void> updateProperty(
      ClusterMetadata state, long sessionId, Instant now) {
    String stored = state.properties().get(formatPropertyName(sessionId));
    String json = EndedSessions.parseJson(stored).addSession(sessionId, now).formatJson();
    return metadata
        .submit(new MetadataCommand.SetClusterProperty(formatPropertyName(sessionId), stored, json))
        .thenRun(() -> {});
  }

  private CompletableFuture<Void> updateDocument(Account account, long sessionId, Instant now) {
    DatabaseInfo database = UserDirectory.getServingDatabase(metadata.getCurrent());
    String idSuffix = formatIdSuffix(database, UserDocuments.encodeId(account.name()), sessionId);
    byte[] id = (ID_PREFIX + idSuffix).getBytes(UTF_8);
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

  private static String formatPropertyName(long sessionId) {
    return Revocations.ADMIN_LOGOUT_PREFIX + Math.floorMod(sessionId, BUCKET_COUNT);
  }

  private static String formatIdSuffix(DatabaseInfo database, byte[] userId, long sessionId) {
    long nameHash = database.computeKey(userId).low();
    return Long.toHexString(nameHash) + "-" + Math.floorMod(sessionId, BUCKET_COUNT);
  }
}
