package io.purgedb.coordinator.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The remaining path of one edit: the {@code stages} from {@code startIndex} on, then {@code
 * documents}.
 */
public record EditChain(
    EditContext context, List<EditStage> stages, int startIndex, DocumentService documents)
    implements DocumentService {
  @Override
  public CompletableFuture<Document> read(
      DatabaseInfo database, byte[] id, boolean needsFullHistory) {
    return documents.read(database, id, needsFullHistory);
  }

  /** {@code database} must be that of the context. */
  @Override
  public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
    for (int index = startIndex; index < stages.size(); index++) {
      EditStage stage = stages.get(index);
      if (stage.appliesTo(context, edit)) {
        return stage.processEdit(
            context, edit, new EditChain(context, stages, index + 1, documents));
      }
    }
    return documents.edit(database, edit, context.caller().grant());
  }

  /** Runs {@link EditStage#checkUpload} of each remaining stage. */
  public CompletableFuture<Void> checkUpload(Document owner, Edit edit) {
    CompletableFuture<Void> checks = CompletableFuture.completedFuture(null);
    for (EditStage stage : stages.subList(startIndex, stages.size())) {
      if (stage.appliesTo(context, edit)) {
        checks = checks.thenCompose(_ -> stage.checkUpload(context, owner, edit));
      }
    }
    return checks;
  }
}
