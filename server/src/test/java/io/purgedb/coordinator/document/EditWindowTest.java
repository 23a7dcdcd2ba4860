package io.purgedb.coordinator.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.pipeline.TestPipelines;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EditWindowTest {
  @ParameterizedTest
  @CsvSource({"2," + EditWindow.MAX_IN_FLIGHT_COUNT, "4194304,2"})
  void startsFurtherEditOnlyAfterOneEnds(int bodySizeBytes, int expectedCount) {
    List<CompletableFuture<EditResult>> startedEdits = new ArrayList<>();
    DocumentService window =
        TestPipelines.bindStage(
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
            },
            new EditWindow());
    Content content = new Content(false, new byte[bodySizeBytes], new byte[0]);
    for (int index = 0; index < 2_000; index++) {
      window.edit(null, new Edit.Update(new byte[] {'a'}, null, content));
    }
    assertThat(startedEdits).hasSize(expectedCount);

    startedEdits.getFirst().completeExceptionally(DatabaseException.createConflict());
    assertThat(startedEdits).hasSize(expectedCount + 1);
  }
}
