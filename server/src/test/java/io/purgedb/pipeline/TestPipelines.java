package io.purgedb.pipeline;

import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.EditCaller;
import io.purgedb.coordinator.document.EditStage;
import io.purgedb.coordinator.document.EditWindow;
import java.util.List;

/** Creates pipelines that need no cluster. */
public final class TestPipelines {
  private TestPipelines() {}

  /** Returns the stages that the document routes need, followed by {@code lastStage}. */
  public static EditPipeline createPipeline(DocumentService documents, EditStage lastStage) {
    return new EditPipeline(
        documents,
        System::nanoTime,
        List.of(
            new DesignDocumentRights(),
            new LocalDocumentWriter(System::nanoTime),
            new EditWindow(),
            lastStage));
  }

  /** Returns a service whose edits pass only through {@code stage}, as an admin's bulk edits. */
  public static DocumentService bindStage(DocumentService documents, EditStage stage) {
    return new EditPipeline(documents, System::nanoTime, List.of(stage))
        .bindBulkCaller(EditCaller.UNNAMED_ADMIN, () -> false);
  }
}
