package io.purgedb.coordinator.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Document;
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
}
