package io.purgedb.http.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.ReadWindow;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.RowStream;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Renders a response with one row for each of many ids. It reads them from a quorum in concurrent
 * groups, and a group only when the client can take its rows.
 */
public final class ReadBatch implements RowStream.BatchRenderer {
  /** The format of one response. */
  public interface Format {
    void writeHeader(JsonWriter writer);

    /** {@code document} is that of the id at {@code index}; a local one has no leaves. */
    void writeRow(JsonWriter writer, int index, Document document);

    void writeTrailer(JsonWriter writer);
  }

  static final int MAX_ID_COUNT = 100_000;
  private static final int MAX_GROUP_BYTES = 4 << 20;

  private final DocumentService documents;
  private final DatabaseInfo database;
  private final List<byte[]> ids;
  private final boolean needsFullHistory;
  private final Format format;
  private final ReadWindow window = new ReadWindow(this::readDocument);
  private int rowCount;

  public ReadBatch(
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
    return window
        .readPrefix(ids.subList(rowCount, ids.size()))
        .thenApply(group -> writeGroup(writer, group));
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
    // A row can be far larger than its document's content. The next group reads the rest again.
    long maxWrittenBytes = writer.getWrittenBytes() + MAX_GROUP_BYTES;
    for (int index = 0;
        index < group.size() && writer.getWrittenBytes() < maxWrittenBytes;
        index++) {
      format.writeRow(writer, rowCount++, group.get(index));
    }
    if (rowCount == ids.size()) {
      format.writeTrailer(writer);
    }
    return rowCount == ids.size();
  }
}
