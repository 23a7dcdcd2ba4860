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
import io.purgedb.shard.ChangeToken;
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
    "true, pouchdb, 700 100 800, ABB, true",
    "true, pouchdb, 700 100 800 200, ABAB, false",
    "true, pouchdb, 700 100 800 200 100, ABABC, true",
    "true, pouchdb, 7000, AB, false",
    "true, pouchdb, 7000 7001 7002, ABB, false",
    "true, pouchdb, 7000 7000 100 7001, ABCC, true",
    "true, pouchdb, 7, ABCD, false",
    "true, pouchdb, 7, ABCDEE, true",
    "false, pouchdb, 7, A, true",
    "true, pouchdb, \"7-token\", A, false",
    "true, pouchdb, \"7-token\", ABB, true",
    "true, pouchdb, own, A, true",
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
    assertThat(writeCheckpoints(true, "pouchdb", "700 100", "AB").path("history"))
        .extracting(entry -> entry.path("session_id").stringValue())
        .contains("B")
        .doesNotContain("A");
  }

  @Test
  void longTokenOfAnotherDatabaseIsRemoved() {
    String token = '"' + "7-" + "A".repeat(20_000) + '"';

    assertThat(writeCheckpoints(true, "pouchdb", token, "A").has("last_seq")).isFalse();
  }

  @Test
  void historyFromTheReplacedDatabaseVerifiesNoSession() {
    String body =
        """
        {"replicator":"pouchdb","last_seq":7,"history":[{"session_id":"B"},{"session_id":"A"}]}""";

    byte[] storedBody = writeBody(markRestored(true), body.getBytes(UTF_8));

    assertThat(Json.parse(storedBody).has("last_seq")).isFalse();
  }

  @Test
  void expectedFailureLaggingSessionFromBeforeTheRestoreLosesItsPosition() {
    JsonNode checkpoint = writeCheckpoints(true, "pouchdb", "7001 7000", "AB");

    KnownBugs.expectFailure("N241", () -> assertThat(checkpoint.has("last_seq")).isFalse());
  }

  /**
   * Updates the checkpoint as PouchDB does, for each one-letter id in {@code sessions}.
   *
   * @param sequences one for all writes or one for each; {@code own} is a token of the database
   */
  private JsonNode writeCheckpoints(
      boolean isRestored, String replicator, String sequences, String sessions) {
    DatabaseInfo target = markRestored(isRestored);
    JsonNode stored = Json.parse("{}".getBytes(UTF_8));
    String ownToken = '"' + new String(ChangeToken.createInitial(target).format(), UTF_8) + '"';
    List<String> positions = List.of(sequences.replace("own", ownToken).split(" "));
    for (int index = 0; index < sessions.length(); index++) {
      String session = sessions.substring(index, index + 1);
      String sequence = positions.get(index % positions.size());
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
      byte[] storedBody = writeBody(target, body);
      stored = Json.parse(storedBody);
      if (!isRestored || !replicator.equals("pouchdb") || sequence.equals(ownToken)) {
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

  private DatabaseInfo markRestored(boolean isRestored) {
    return metadata
        .submit(
            new SetDatabaseProperty(
                database.id(), RestoreRules.INSTANCE_PROPERTY, isRestored ? "1" : null))
        .join()
        .getCurrentState(database);
  }

  /** Returns the stored body. */
  private byte[] writeBody(DatabaseInfo target, byte[] body) {
    documents.edit(target, new Edit.Update(ID, null, new Content(false, body, new byte[0]))).join();
    return store.read(target, ID, false).join().leaves().getFirst().content().body();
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
