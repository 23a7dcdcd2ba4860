package io.purgedb.http.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.RowStream;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.runtime.Futures;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Renders a response with one row for each of many ids. It reads them from a quorum in concurrent
 * groups, and a group only when the client can take its rows.
 */
final class ReadBatch implements RowStream.BatchRenderer {
  /** The format of one response. */
  interface Format {
    void writeHeader(JsonWriter writer);

    /** {@code document} is that of the id at {@code index}; a local one has no leaves. */
    void writeRow(JsonWriter writer, int index, Document document);

    void writeTrailer(JsonWriter writer);
  }

  static final int MAX_ID_COUNT = 100_000;

  private static final int FIRST_GROUP_SIZE = 16;
  private static final int MAX_GROUP_SIZE = 256;
  private static final int GROUP_SIZE_BYTES = 4 << 20;

  private final DocumentService documents;
  private final DatabaseInfo database;
  private final List<byte[]> ids;
  private final boolean needsFullHistory;
  private final Format format;
  private int groupSize = FIRST_GROUP_SIZE;
  private int rowCount;

  ReadBatch(
      DocumentService documents,
      DatabaseInfo database,
      List<byte[]> ids,
      boolean needsFullHistory,
      Format format) {
    if (ids.size() > MAX_ID_COUNT) {
      throw DatabaseException.createTooLarge(
          "The request exceeds the limit of " + MAX_ID_COUNT + " documents.");
    }
    this.documents = documents;
    this.database = database;
    this.ids = ids;
    this.needsFullHistory = needsFullHistory;
    this.format = format;
  }

  @Override
  public CompletableFuture<Boolean> renderBatch(JsonWriter writer) {
    // A replicator names a document once for each of its leaves.
    Map<ByteBuffer, CompletableFuture<Document>> readsById = new HashMap<>();
    List<CompletableFuture<Document>> reads = new ArrayList<>();
    for (byte[] id : ids.subList(rowCount, Math.min(ids.size(), rowCount + groupSize))) {
      reads.add(readsById.computeIfAbsent(ByteBuffer.wrap(id), _ -> readDocument(id)));
    }
    return Futures.collectAll(reads).thenApply(group -> writeGroup(writer, group));
  }

  private CompletableFuture<Document> readDocument(byte[] id) {
    return id.length == 0 || Document.isLocalId(id)
        ? CompletableFuture.completedFuture(Document.createAbsent(database.computeKey(id)))
        : documents.read(database, id, needsFullHistory);
  }

  private boolean writeGroup(JsonWriter writer, List<Document> group) {
    if (rowCount == 0) {
      format.writeHeader(writer);
    }
    int maxSizeBytes = 1;
    for (Document document : group) {
      maxSizeBytes = Math.max(maxSizeBytes, document.getContentSizeBytes());
      // The rest of an unexpectedly large group is read again, so that no chunk is unbounded.
      if (writer.getSizeBytes() < 2 * GROUP_SIZE_BYTES) {
        format.writeRow(writer, rowCount++, document);
      }
    }
    groupSize = Math.clamp(GROUP_SIZE_BYTES / maxSizeBytes, 1, MAX_GROUP_SIZE);
    if (rowCount == ids.size()) {
      format.writeTrailer(writer);
    }
    return rowCount == ids.size();
  }
}
