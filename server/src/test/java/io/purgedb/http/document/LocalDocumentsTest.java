package io.purgedb.http.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand.SetDatabaseProperty;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.http.Json;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.testing.KnownBugs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

final class LocalDocumentsTest {
  private static final byte[] ID = "_local/a".getBytes(UTF_8);

  private final InMemoryMetadataService metadata = new InMemoryMetadataService(1);
  private final DatabaseInfo database = metadata.createDatabase("db", 1);
  private final InMemoryDocumentService store = new InMemoryDocumentService();
  private final LocalDocuments documents = new LocalDocuments(store);

  @Test
  void unsavedWriteDoesNotUndoADeletion() {
    Revision first = writeContent(createContent(0)).join();
    writeContent(createContent(1)).join();
    writeContent(Content.TOMBSTONE).join();

    List<Revision> unsavedPath = List.of(new Revision(2, 0, 1), first);
    store.edit(database, new Edit.Replicate(ID, unsavedPath, createContent(2))).join();

    // Listings and counts use the winner.
    assertThat(store.read(database, ID, false).join().leaves()).first().matches(Leaf::isDeleted);
    assertThatThrownBy(writeContent(Content.TOMBSTONE)::join).hasMessageContaining("missing");
    assertThat(writeContent(createContent(3)).join().generation()).isEqualTo(4);
  }

  @Test
  void concurrentWritesAreAllSavedInOrder() {
    List<CompletableFuture<Revision>> writes =
        IntStream.range(0, 1000).mapToObj(index -> writeContent(createContent(index))).toList();

    assertThat(writes)
        .map(write -> write.join().generation())
        .isEqualTo(IntStream.rangeClosed(1, 1000).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({
    "true, pouchdb, 7, A, false",
    "true, pouchdb, 7, AAA, false",
    "true, pouchdb, 7, ABB, true",
    "true, pouchdb, 7, ABAB, false",
    "true, pouchdb, 7, ABABC, true",
    "false, pouchdb, 7, A, true",
    "true, pouchdb, \"7-token\", A, true",
    "true, other, 7, A, true"
  })
  void pushSessionsThatMayPrecedeARestoreLoseTheirPosition(
      boolean isRestored,
      String replicator,
      String sequence,
      String sessions,
      boolean keepsPosition) {
    JsonNode checkpoint = writeCheckpoints(isRestored, replicator, sequence, sessions);

    assertThat(checkpoint.has("last_seq")).isEqualTo(keepsPosition);
    assertThat(checkpoint.has("version")).isEqualTo(keepsPosition);
  }

  @Test
  void historyOfALaterSessionDoesNotMatchTheFirstSession() {
    assertThat(writeCheckpoints(true, "pouchdb", "7", "AB").path("history"))
        .extracting(entry -> entry.path("session_id").stringValue())
        .contains("B")
        .doesNotContain("A");
  }

  @Test
  void expectedFailureSecondSessionFromBeforeTheRestoreLosesItsPosition() {
    JsonNode checkpoint = writeCheckpoints(true, "pouchdb", "7000", "AB");

    KnownBugs.expectFailure("N241", () -> assertThat(checkpoint.has("last_seq")).isFalse());
  }

  /** Updates the checkpoint as PouchDB does, for each one-letter id in {@code sessions}. */
  private JsonNode writeCheckpoints(
      boolean isRestored, String replicator, String sequence, String sessions) {
    DatabaseInfo target =
        metadata
            .submit(
                new SetDatabaseProperty(
                    database.id(), RestoreRules.INSTANCE_PROPERTY, isRestored ? "1" : null))
            .join()
            .getCurrentState(database);
    JsonNode stored = Json.parse("{}".getBytes(UTF_8));
    for (String session : sessions.chars().mapToObj(Character::toString).toList()) {
      List<Object> history = new ArrayList<>(List.of(Map.of("session_id", session)));
      stored
          .path("history")
          .valueStream()
          .filter(entry -> !session.equals(entry.path("session_id").stringValue()))
          .forEach(history::add);
      JsonNode position = Json.parse(sequence.getBytes(UTF_8));
      byte[] body =
          Json.serialize(
              Map.of(
                  "replicator",
                  replicator,
                  "version",
                  1,
                  "last_seq",
                  position,
                  "history",
                  history));
      documents
          .edit(target, new Edit.Update(ID, null, new Content(false, body, new byte[0])))
          .join();
      byte[] storedBody = store.read(target, ID, false).join().leaves().getFirst().content().body();
      stored = Json.parse(storedBody);
      if (!isRestored || !replicator.equals("pouchdb") || !position.isNumber()) {
        assertThat(storedBody).isEqualTo(body);
      }
      assertThat(stored.path("replicator").stringValue()).isEqualTo(replicator);
      if (stored.has("last_seq")) {
        assertThat(stored.path("last_seq").toString()).isEqualTo(sequence);
        assertThat(stored.path("version").intValue()).isEqualTo(1);
      }
    }
    assertThat(stored.path("history")).hasSize((int) sessions.chars().distinct().count());
    return stored;
  }

  private CompletableFuture<Revision> writeContent(Content content) {
    return documents
        .edit(database, new Edit.Update(ID, null, content))
        .thenApply(result -> result.revisions().getFirst());
  }

  private static Content createContent(int value) {
    return new Content(false, ("{\"value\":" + value + "}").getBytes(UTF_8), new byte[0]);
  }
}
