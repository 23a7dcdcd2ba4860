package io.purgedb.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.document.InMemoryDocumentService;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LocalDocumentWriterTest {
  private static final byte[] ID = "_local/a".getBytes(UTF_8);

  private final InMemoryMetadataService metadata = new InMemoryMetadataService(1);
  private final DatabaseInfo database = metadata.createDatabase("db", 1);
  private final InMemoryDocumentService store = new InMemoryDocumentService();
  private final DocumentService documents =
      TestPipelines.bindStage(store, new LocalDocumentWriter(System::nanoTime));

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

  private CompletableFuture<Revision> writeContent(Content content) {
    return documents
        .edit(database, new Edit.Update(ID, null, content))
        .thenApply(result -> result.revisions().getFirst());
  }

  private static Content createContent(int value) {
    return new Content(false, ("{\"value\":" + value + "}").getBytes(UTF_8), new byte[0]);
  }
}
