package io.purgedb.http.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.Request;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import java.util.concurrent.CompletableFuture;

/** Adds the id of each edit to the access log of {@code request}. */
record LoggedEdits(Request request, DocumentService documents) implements DocumentService {
  static DocumentService wrapService(Request request, DocumentService documents) {
    return request.isLogged() ? new LoggedEdits(request, documents) : documents;
  }

  @Override
  public CompletableFuture<Document> read(
      DatabaseInfo database, byte[] id, boolean needsFullHistory) {
    return documents.read(database, id, needsFullHistory);
  }

  @Override
  public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
    request.recordAccess(edit.id());
    return documents.edit(database, edit);
  }
}
