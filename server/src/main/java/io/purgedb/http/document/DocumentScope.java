package io.purgedb.http.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.model.Covers;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Partition;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The documents that a request can name: those of the database, or those of the {@code partition}
 * in its path. The local document {@code _local/name} of a partition is stored as {@code
 * _local/_partition/partition:name}.
 */
record DocumentScope(@Nullable Partition partition) {
  private static final String LOCAL_PREFIX = "_local/";

  static DocumentScope fromRequest(Request request) {
    return new DocumentScope(PartitionPaths.findPartition(request));
  }

  boolean containsId(byte[] id) {
    return partition == null || partition.containsId(id) || Document.isLocalId(id);
  }

  /** Returns {@code id}, or throws status 403 if it is outside this scope. */
  byte[] checkId(byte[] id) {
    if (partition != null && !containsId(id)) {
      throw DatabaseException.createForbidden(
          "The id of a document in this partition must start with `" + partition.name() + ":`.");
    }
    return id;
  }

  /**
   * Returns a view of {@code documents} that refuses the ids outside this scope, and translates the
   * ids of local documents.
   */
  DocumentService restrictService(DocumentService documents) {
    return partition == null ? documents : new PartitionDocuments(this, partition, documents);
  }

  private record PartitionDocuments(
      DocumentScope scope, Partition partition, DocumentService documents)
      implements DocumentService {
    @Override
    public CompletableFuture<Document> read(
        DatabaseInfo database, byte[] id, boolean needsFullHistory) {
      if (!Document.isLocalId(id)) {
        return documents.read(database, scope.checkId(id), needsFullHistory);
      }
      return documents
          .read(database, toStoredId(id), needsFullHistory)
          .thenApply(stored -> new Document(stored.key(), id, stored.leaves(), Covers.NONE, 0, 0));
    }

    @Override
    public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
      if (!Document.isLocalId(scope.checkId(edit.id()))) {
        return documents.edit(database, edit);
      }
      Edit.Update update = (Edit.Update) edit;
      return documents.edit(
          database, new Edit.Update(toStoredId(update.id()), null, update.content()));
    }

    private byte[] toStoredId(byte[] localId) {
      String name = new String(localId, UTF_8).substring(LOCAL_PREFIX.length());
      return DocumentIds.encode(LOCAL_PREFIX + "_partition/" + partition.name() + ":" + name);
    }
  }
}
