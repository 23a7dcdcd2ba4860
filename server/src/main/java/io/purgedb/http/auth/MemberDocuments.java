package io.purgedb.http.auth;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.DocumentServiceDecorator;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import java.util.concurrent.CompletableFuture;

/** The documents as a member may use them: an edit of a design document fails with status 403. */
public final class MemberDocuments extends DocumentServiceDecorator {
  public MemberDocuments(DocumentService documents) {
    super(documents);
  }

  public static DatabaseException createDesignError() {
    return DatabaseException.createForbidden("Only an admin may change a design document.");
  }

  @Override
  public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
    return Document.isDesignId(edit.id())
        ? CompletableFuture.failedFuture(createDesignError())
        : documents.edit(database, edit);
  }
}
