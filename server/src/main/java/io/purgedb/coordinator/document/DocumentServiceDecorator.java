package io.purgedb.coordinator.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import java.util.concurrent.CompletableFuture;

/** A {@link DocumentService} that adds a rule to the edits of another one, and delegates reads. */
public abstract class DocumentServiceDecorator implements DocumentService {
  /** The decorated service. */
  protected final DocumentService documents;

  protected DocumentServiceDecorator(DocumentService documents) {
    this.documents = documents;
  }

  @Override
  public final CompletableFuture<Document> read(
      DatabaseInfo database, byte[] id, boolean needsFullHistory) {
    return documents.read(database, id, needsFullHistory);
  }

  @Override
  public CompletableFuture<Void> checkContent(DatabaseInfo database, Document document, Edit edit) {
    return documents.checkContent(database, document, edit);
  }
}
