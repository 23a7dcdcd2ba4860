package io.purgedb.http.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand.SetDatabaseProperty;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  @CsvSource(
      delimiter = '|',
      value = {
        "true | pouchdb | 7 | [{}] | false",
        "false | pouchdb | 7 | [{}] | true",
        "true | pouchdb | 7 | [{},{}] | true",
        "true | pouchdb | \"7-token\" | [{}] | true",
        "true | other | 7 | [{}] | true"
      })
  void onlyTheFirstPushSessionAfterARestoreLosesItsPosition(
      boolean isRestored,
      String replicator,
      String sequence,
      String history,
      boolean keepsPosition) {
    DatabaseInfo target =
        metadata
            .submit(
                new SetDatabaseProperty(
                    database.id(), RestoreRules.INSTANCE_PROPERTY, isRestored ? "1" : null))
            .join()
            .getCurrentState(database);
    String prefix = "{\"history\":%s,\"replicator\":\"%s\"".formatted(history, replicator);
    String body = prefix + ",\"version\":1,\"last_seq\":" + sequence + "}";

    documents
        .edit(
            target,
            new Edit.Update(ID, null, new Content(false, body.getBytes(UTF_8), new byte[0])))
        .join();

    assertThat(store.read(target, ID, false).join().leaves().getFirst().content().body())
        .asString(UTF_8)
        .isEqualTo(keepsPosition ? body : prefix + "}");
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
