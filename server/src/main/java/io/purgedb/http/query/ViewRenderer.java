package io.purgedb.http.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.coordinator.view.ViewReader;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.RowStream;
import io.purgedb.index.view.ViewRow;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes the response of one view query, each page in one batch. */
final class ViewRenderer implements RowStream.BatchRenderer {
  private final ViewReader reader;
  private final RowDocuments documents;
  private final byte @Nullable [] changeToken;
  private boolean isFirstPage = true;
  private boolean hasHeader;

  /** {@code reader} has just read its first page. */
  ViewRenderer(ViewReader reader, RowDocuments documents, byte @Nullable [] changeToken) {
    this.reader = reader;
    this.documents = documents;
    this.changeToken = changeToken;
  }

  @Override
  public CompletableFuture<Boolean> renderBatch(JsonWriter writer) {
    CompletableFuture<Void> page = isFirstPage ? completedFuture(null) : reader.readPage();
    isFirstPage = false;
    return page.thenApply(_ -> writePage(writer));
  }

  private boolean writePage(JsonWriter writer) {
    List<ViewReader.Row> rows = reader.takeRows();
    // The offset is known only after the skipped rows.
    if (!hasHeader && (!rows.isEmpty() || reader.isFinished())) {
      hasHeader = true;
      writeHeader(writer.beginObject());
    }
    rows.forEach(row -> writeRow(writer, row.emitted(), row.inclusion()));
    if (reader.isFinished()) {
      writer.endLine().endArray().endObject();
    }
    return reader.isFinished();
  }

  private void writeRow(JsonWriter writer, ViewRow row, ViewReader.@Nullable Inclusion inclusion) {
    writer.beginLine().beginObject();
    if (!reader.isReduced()) {
      documents.recordAccess(row.id());
      writer.writeName("id").writeString(row.id());
    }
    writer.writeName("key").writeRawValue(row.key()).writeName("value").writeRawValue(row.value());
    if (inclusion != null) {
      documents.writeMember(writer, inclusion.document(), inclusion.leaf());
    } else if (documents.isIncluded()) {
      writer.writeName("doc").writeNull();
    }
    writer.endObject();
  }

  private void writeHeader(JsonWriter writer) {
    if (reader.mayCountBlockedRows()) {
      writer.writeName("total_rows").writeNull();
      writer.writeName("offset").writeNull();
    } else if (!reader.isReduced()) {
      writer.writeName("total_rows").writeNumber(reader.getTotalRowCount());
      writer.writeName("offset").writeNumber(reader.getOffset());
    }
    if (changeToken != null) {
      writer.writeName("update_seq").writeSafeString(changeToken);
    }
    writer.writeName("rows").beginArray();
  }
}
