package io.purgedb.http.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.document.InMemoryDocumentService;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.users.Account;
import io.purgedb.users.PasswordHash;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LogoutStoreTest {
  private static final PasswordHash HASH = PasswordHash.create("secret", 10);
  private static final Account USER = new Account("ann", List.of(), HASH);
  private static final Account ADMIN = Account.createServerAdmin("admin", HASH);

  /** The multiples of this session id share a bucket. */
  private static final long ID_STRIDE = 1 << 20;

  private static final long FIRST_ID =
      Instant.parse("2027-01-01T00:00:00Z").toEpochMilli() * ID_STRIDE;
  private static final Instant NOW = Instant.ofEpochMilli(FIRST_ID / ID_STRIDE);

  private final Queue<Runnable> pendingEdits = new ArrayDeque<>();
  private LogoutStore logouts;

  @BeforeEach
  void createStore() {
    InMemoryMetadataService metadata = new InMemoryMetadataService(1);
    metadata.createDatabase("_users", 1);
    DocumentService store = new InMemoryDocumentService();
    DocumentService queuedStore =
        new DocumentService() {
          @Override
          public CompletableFuture<Document> read(
              DatabaseInfo database, byte[] id, boolean needsFullHistory) {
            return CompletableFuture.completedFuture(store.read(database, id, false).join());
          }

          @Override
          public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
            return CompletableFuture.supplyAsync(
                () -> store.edit(database, edit).join(), pendingEdits::add);
          }
        };
    logouts = new LogoutStore(metadata, queuedStore, () -> 0);
  }

  @Test
  void concurrentLogoutsOfOneBucketAllSucceed() {
    List<Long> sessionIds = createSessionIds(60, ID_STRIDE);

    endSessions(USER, sessionIds);

    assertThat(sessionIds).allMatch(id -> isSessionEnded(USER, id));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyLogoutsEndNoOtherSession(boolean isAdmin) {
    Account account = isAdmin ? ADMIN : USER;
    List<Long> sessionIds = createSessionIds(1100, 1);

    sessionIds.stream()
        .map(
            id -> {
              CompletableFuture<Void> result = logouts.endSession(account, id, NOW);
              runPendingEdits();
              return result;
            })
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(sessionIds).allMatch(id -> isSessionEnded(account, id));
    assertThat(isSessionEnded(account, FIRST_ID - ID_STRIDE)).isFalse();
  }

  @Test
  void fullBucketRefusesALogoutAndKeepsItsEntries() {
    List<Long> sessionIds = createSessionIds(EndedSessions.MAX_ENTRY_COUNT, ID_STRIDE);
    endSessions(ADMIN, sessionIds);

    assertThatThrownBy(() -> endSessions(ADMIN, List.of(FIRST_ID - ID_STRIDE)))
        .hasMessageContaining("too many recent logouts");
    assertThat(isSessionEnded(ADMIN, FIRST_ID)).isTrue();
  }

  private static List<Long> createSessionIds(int count, long stride) {
    return LongStream.range(0, count).mapToObj(index -> FIRST_ID + index * stride).toList();
  }

  /** Every logout reads its document before the first one writes. */
  private void endSessions(Account account, List<Long> sessionIds) {
    List<CompletableFuture<Void>> results =
        sessionIds.stream().map(id -> logouts.endSession(account, id, NOW)).toList();
    runPendingEdits();
    results.forEach(CompletableFuture::join);
  }

  private void runPendingEdits() {
    while (!pendingEdits.isEmpty()) {
      pendingEdits.remove().run();
    }
  }

  private boolean isSessionEnded(Account account, long sessionId) {
    return logouts.readEndedSessions(account, sessionId).join().containsSession(sessionId);
  }
}
