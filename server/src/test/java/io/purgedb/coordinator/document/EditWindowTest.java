package io.purgedb.coordinator.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.pipeline.EditPipeline;
import io.purgedb.pipeline.TestPipelines;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EditWindowTest {
  private final List<CompletableFuture<EditResult>> startedEdits = new ArrayList<>();
  private final DocumentService documents =
      new DocumentService() {
        @Override
        public CompletableFuture<Document> read(
            DatabaseInfo database, byte[] id, boolean needsFullHistory) {
          throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
          startedEdits.add(new CompletableFuture<>());
          return startedEdits.getLast();
        }
      };

  @Test
  void retryDoesNotWaitForTheEditsOfAClosedConnection() {
    EditPipeline pipeline = new EditPipeline(documents, () -> 0, List.of(new EditWindow()));
    AtomicBoolean isAborted = new AtomicBoolean();
    DocumentService abandoned = pipeline.bindBulkCaller(EditCaller.UNNAMED_ADMIN, isAborted::get);
    Edit edit =
        new Edit.Update(new byte[] {'a'}, null, new Content(false, new byte[2], new byte[0]));
    List<CompletableFuture<EditResult>> results =
        Stream.generate(() -> abandoned.edit(null, edit)).limit(20_000).toList();
    isAborted.set(true);
    CompletableFuture<EditResult> retry =
        pipeline.bindBulkCaller(EditCaller.UNNAMED_ADMIN, () -> false).edit(null, edit);

    EditResult saved = new EditResult(List.of(), List.of());
    startedEdits.getFirst().complete(saved);
    startedEdits.getLast().complete(saved);

    assertThat(retry).isCompleted();
    assertThat(startedEdits).hasSize(EditWindow.MAX_IN_FLIGHT_COUNT + 1);
    assertThat(results.getLast()).isCompletedExceptionally();
  }

  @ParameterizedTest
  @CsvSource({"2," + EditWindow.MAX_IN_FLIGHT_COUNT, "4194304,2"})
  void startsFurtherEditOnlyAfterOneEnds(int bodySizeBytes, int expectedCount) {
    DocumentService window = TestPipelines.bindStage(documents, new EditWindow());
    Content content = new Content(false, new byte[bodySizeBytes], new byte[0]);
    for (int index = 0; index < 2_000; index++) {
      window.edit(null, new Edit.Update(new byte[] {'a'}, null, content));
    }
    assertThat(startedEdits).hasSize(expectedCount);

    startedEdits.getFirst().completeExceptionally(DatabaseException.createConflict());
    assertThat(startedEdits).hasSize(expectedCount + 1);
  }
}
