package io.purgedb.http.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.EditRules;
import io.purgedb.model.Verdict;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** One copy that applies the production rules, and completes its futures on other threads. */
public final class InMemoryDocumentService implements DocumentService {
  final Map<DocumentKey, Document> documents = new ConcurrentHashMap<>();
  final Map<String, DatabaseException> failuresById = new ConcurrentHashMap<>();

  @Override
  public CompletableFuture<Document> read(
      DatabaseInfo database, byte[] id, boolean needsFullHistory) {
    return CompletableFuture.supplyAsync(() -> getDocument(database, id));
  }

  @Override
  public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
    return CompletableFuture.supplyAsync(() -> applyEdit(database, edit));
  }

  private Document getDocument(DatabaseInfo database, byte[] id) {
    DatabaseException failure = failuresById.get(new String(id, UTF_8));
    if (failure != null) {
      throw failure;
    }
    DocumentKey key = database.computeKey(id);
    return documents.getOrDefault(key, Document.createAbsent(key));
  }

  private synchronized EditResult applyEdit(DatabaseInfo database, Edit edit) {
    Document document = getDocument(database, edit.id());
    return switch (EditRules.evaluate(document, edit, database.revsLimit())) {
      case Verdict.Admitted admitted -> {
        documents.put(document.key(), admitted.mutation().applyTo(document));
        yield admitted.result();
      }
      case Verdict.Unchanged unchanged -> unchanged.result();
      case Verdict.Refused refused -> throw refused.error();
    };
  }
}
