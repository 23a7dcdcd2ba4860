package io.purgedb.pipeline;

import io.purgedb.coordinator.document.EditChain;
import io.purgedb.coordinator.document.EditContext;
import io.purgedb.coordinator.document.EditStage;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import java.util.concurrent.CompletableFuture;

/** Refuses a member's edit of a design document with status 403. */
public final class DesignDocumentRights implements EditStage {
  public static DatabaseException createDesignError() {
    return DatabaseException.createForbidden("Only an admin may change a design document.");
  }

  @Override
  public boolean appliesTo(EditContext context, Edit edit) {
    return !context.caller().isAdmin() && Document.isDesignId(edit.id());
  }

  @Override
  public CompletableFuture<EditResult> processEdit(EditContext context, Edit edit, EditChain next) {
    return CompletableFuture.failedFuture(createDesignError());
  }

  @Override
  public CompletableFuture<Void> checkUpload(EditContext context, Document owner, Edit edit) {
    return CompletableFuture.failedFuture(createDesignError());
  }
}
