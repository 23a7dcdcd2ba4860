package io.purgedb.http.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class EditBatchTest {
  private static final EditResult RESULT = new EditResult(List.of(), List.of());

  private final List<Edit> startedEdits = new ArrayList<>();
  private final List<CompletableFuture<EditResult>> results = new ArrayList<>();

  @Test
  void boundsEditsInFlight() {
    runBatch(createEdits(1000, 1000, 2), this::startPendingEdit);
    assertThat(startedEdits).hasSize(EditBatch.MAX_IN_FLIGHT_COUNT);

    results.get(5).complete(RESULT);
    assertThat(startedEdits).hasSize(EditBatch.MAX_IN_FLIGHT_COUNT + 1);
  }

  @Test
  void boundsBytesInFlight() {
    runBatch(createEdits(10, 10, EditBatch.MAX_IN_FLIGHT_BYTES / 2), this::startPendingEdit);

    assertThat(startedEdits).hasSize(2);
  }

  @Test
  void runsEditsOfOneIdInOrderEvenAfterRefusal() {
    List<Edit> edits = createEdits(3, 2, 2);
    DatabaseException conflict = DatabaseException.createConflict();
    CompletableFuture<List<EditBatch.Outcome>> batch = runBatch(edits, this::startPendingEdit);

    results.get(1).complete(RESULT);
    assertThat(startedEdits).isEqualTo(edits.subList(0, 2));
    results.get(0).completeExceptionally(conflict);
    assertThat(startedEdits).isEqualTo(edits);
    results.get(2).complete(RESULT);

    EditBatch.Outcome saved = new EditBatch.Saved(RESULT);
    assertThat(batch.resultNow()).containsExactly(new EditBatch.Refused(conflict), saved, saved);
  }

  @Test
  void stopsAfterUnknownOutcomeAndWaitsForEditsInFlight() {
    DatabaseException unavailable = DatabaseException.createUnavailable("no quorum");
    CompletableFuture<?> batch = runBatch(createEdits(4, 2, 2), this::startPendingEdit);

    results.get(0).completeExceptionally(unavailable);
    assertThat(batch).isNotDone();
    results.get(1).complete(RESULT);

    assertThat(batch.exceptionNow()).isSameAs(unavailable);
    assertThat(startedEdits).hasSize(2);
  }

  @Test
  void completesLargeBatchWithSynchronousOrConcurrentResults() {
    List<Edit> edits = createEdits(50_000, 300, 2);

    assertThat(runBatch(edits, _ -> CompletableFuture.completedFuture(RESULT)).resultNow())
        .hasSameSizeAs(edits);
    assertThat(runBatch(edits, _ -> CompletableFuture.supplyAsync(() -> RESULT)).join())
        .hasSameSizeAs(edits);
  }

  private CompletableFuture<EditResult> startPendingEdit(Edit edit) {
    startedEdits.add(edit);
    results.add(new CompletableFuture<>());
    return results.getLast();
  }

  private static List<Edit> createEdits(int editCount, int idCount, int sizeBytes) {
    Content content = new Content(false, new byte[sizeBytes], new byte[0]);
    return IntStream.range(0, editCount)
        .<Edit>mapToObj(
            index -> new Edit.Update(("id" + index % idCount).getBytes(UTF_8), null, content))
        .toList();
  }

  private static CompletableFuture<List<EditBatch.Outcome>> runBatch(
      List<Edit> edits, Function<Edit, CompletableFuture<EditResult>> editor) {
    DocumentService documents =
        new DocumentService() {
          @Override
          public CompletableFuture<Document> read(
              DatabaseInfo database, byte[] id, boolean needsFullHistory) {
            throw new AssertionError("a batch does not read");
          }

          @Override
          public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
            return editor.apply(edit);
          }
        };
    return EditBatch.run(documents, new InMemoryMetadataService(1).createDatabase("a", 1), edits);
  }
}
