package io.purgedb.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.coordinator.range.DocumentFetcher;
import io.purgedb.coordinator.view.ViewReader;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.RowStream;
import io.purgedb.index.view.ViewRow;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Partition;
import io.purgedb.selector.JsonTrees;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes the response of one view query. */
final class ViewRenderer implements RowStream.BatchRenderer {
  private static final int MAX_BATCH_SIZE = 2048;

  private final ViewReader reader;
  private final DocumentFetcher fetcher;
  private final RowDocuments documents;
  private final @Nullable Partition partition;
  private final byte @Nullable [] changeToken;
  private List<ViewRow> unwrittenRows;
  private boolean hasHeader;

  ViewRenderer(
      ViewReader reader,
      DocumentFetcher fetcher,
      RowDocuments documents,
      @Nullable Partition partition,
      byte @Nullable [] changeToken) {
    this.reader = reader;
    this.fetcher = fetcher;
    this.documents = documents;
    this.partition = partition;
    this.changeToken = changeToken;
    unwrittenRows = reader.getRows();
  }

  @Override
  public CompletableFuture<Boolean> renderBatch(JsonWriter writer) {
    if (unwrittenRows.isEmpty() && !reader.isFinished()) {
      return reader
          .readPage()
          .thenApply(
              _ -> {
                unwrittenRows = reader.getRows();
                return false;
              });
    }
    if (!documents.isIncluded() || unwrittenRows.isEmpty()) {
      return completedFuture(
          writeRows(writer, Math.min(MAX_BATCH_SIZE, unwrittenRows.size()), List.of()));
    }
    return fetcher
        .fetchPrefix(unwrittenRows.stream().map(this::selectIncludedId))
        .thenApply(fetched -> writeRows(writer, fetched.size(), fetched));
  }

  private boolean writeRows(JsonWriter writer, int rowCount, List<Document> included) {
    if (!hasHeader) {
      hasHeader = true;
      writeHeader(writer.beginObject());
    }
    for (int index = 0; index < rowCount; index++) {
      ViewRow row = unwrittenRows.get(index);
      writer.beginLine().beginObject();
      if (!reader.isReduced()) {
        documents.recordAccess(row.id());
        writer.writeName("id").writeString(row.id());
      }
      writer
          .writeName("key")
          .writeRawValue(row.key())
          .writeName("value")
          .writeRawValue(row.value());
      if (documents.isIncluded()) {
        writeDocument(writer, row, included.get(index));
      }
      writer.endObject();
    }
    unwrittenRows = unwrittenRows.subList(rowCount, unwrittenRows.size());
    boolean isFinished = unwrittenRows.isEmpty() && reader.isFinished();
    if (isFinished) {
      writer.endLine().endArray().endObject();
    }
    return isFinished;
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

  private void writeDocument(JsonWriter writer, ViewRow row, Document document) {
    String revision = findValueMember(row, "_rev");
    Leaf leaf =
        document.leaves().stream()
            .filter(each -> revision == null || revision.equals(each.revision().toString()))
            .findFirst()
            .orElse(null);
    if (leaf == null || leaf.isDeleted() || !IdScope.ALL.contains(document)) {
      writer.writeName("doc").writeNull();
    } else {
      documents.writeMember(writer, document, leaf);
    }
  }

  /** A link cannot leave the partition, or reach a reserved id. No document has the empty id. */
  private byte[] selectIncludedId(ViewRow row) {
    String link = findValueMember(row, "_id");
    if (link == null) {
      return row.id();
    }
    byte[] id = link.getBytes(UTF_8);
    boolean isReadable =
        partition == null
            ? !link.startsWith("_") || Document.isDesignId(id)
            : partition.containsId(id);
    return isReadable ? id : new byte[0];
  }

  private static @Nullable String findValueMember(ViewRow row, String name) {
    return row.value()[0] == '{'
        ? JsonTrees.parseMembers(row.value(), name::equals).path(name).stringValue(null)
        : null;
  }
}
