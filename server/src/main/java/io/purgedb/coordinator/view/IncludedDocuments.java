package io.purgedb.coordinator.view;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.coordinator.range.DocumentFetcher;
import io.purgedb.index.view.ViewRow;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Partition;
import io.purgedb.selector.JsonTrees;
import io.purgedb.shard.DocumentLoader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Loads the documents of {@code include_docs} for a prefix of the rows of one batch. */
final class IncludedDocuments {
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** No document has this id. */
  private static final byte[] NO_ID = {};

  private final DocumentFetcher fetcher;
  private final Function<byte[], CompletableFuture<Document>> conflictReader;
  private final @Nullable Partition partition;
  private final List<ViewRow> rows;
  private final List<ViewReader.Row> loadedRows = new ArrayList<>();
  private int consumedCount;
  private long sizeBytes;

  /** {@code conflictReader} returns the document of an id with the bodies of all leaves. */
  IncludedDocuments(
      DocumentFetcher fetcher,
      Function<byte[], CompletableFuture<Document>> conflictReader,
      @Nullable Partition partition,
      List<ViewRow> rows) {
    this.fetcher = fetcher;
    this.conflictReader = conflictReader;
    this.partition = partition;
    this.rows = rows;
  }

  /** Returns the length of the prefix, which includes the rows that were omitted. */
  int getConsumedCount() {
    return consumedCount;
  }

  /** Returns the rows of the prefix, except those whose document was removed since the scan. */
  CompletableFuture<List<ViewReader.Row>> loadRows() {
    if (consumedCount == rows.size() || sizeBytes >= MAX_BATCH_BYTES) {
      return completedFuture(loadedRows);
    }
    return fetcher
        .fetchPrefix(rows.subList(consumedCount, rows.size()).stream().map(this::selectIncludedId))
        .thenCompose(this::addDocuments)
        .thenCompose(_ -> loadRows());
  }

  private CompletableFuture<Void> addDocuments(List<Document> documents) {
    for (int index = 0; index < documents.size() && sizeBytes < MAX_BATCH_BYTES; index++) {
      Document document = documents.get(index);
      Leaf leaf = selectLeaf(rows.get(consumedCount), document);
      if (leaf != null && !leaf.revision().equals(document.leaves().getFirst().revision())) {
        // A fetch has only the winner's body.
        List<Document> remaining = documents.subList(index + 1, documents.size());
        return conflictReader
            .apply(document.id())
            .thenAccept(this::addRow)
            .thenCompose(_ -> addDocuments(remaining));
      }
      addRow(document);
    }
    return completedFuture(null);
  }

  private void addRow(Document document) {
    ViewRow row = rows.get(consumedCount++);
    if (DocumentLoader.hasLiveWinner(document) || !Arrays.equals(selectIncludedId(row), row.id())) {
      Leaf leaf = selectLeaf(row, document);
      loadedRows.add(
          new ViewReader.Row(row, leaf == null ? null : new ViewReader.Inclusion(document, leaf)));
      sizeBytes += document.getContentSizeBytes();
    }
  }

  /** Returns the undeleted leaf that the value's {@code _rev} names, by default the winner. */
  private static @Nullable Leaf selectLeaf(ViewRow row, Document document) {
    String revision = getValueMember(row, "_rev").stringValue(null);
    return document.leaves().stream()
        .filter(leaf -> revision == null || revision.equals(leaf.revision().toString()))
        .findFirst()
        .filter(leaf -> !leaf.isDeleted() && !document.isLocal())
        .orElse(null);
  }

  /** A link is a string, and cannot leave the partition or reach a reserved id. */
  private byte[] selectIncludedId(ViewRow row) {
    JsonNode member = getValueMember(row, "_id");
    if (member.isMissingNode()) {
      return row.id();
    }
    String link = member.stringValue("");
    byte[] id = link.getBytes(UTF_8);
    boolean isReadable =
        partition == null
            ? !link.startsWith("_") || Document.isDesignId(id)
            : partition.containsId(id);
    return isReadable ? id : NO_ID;
  }

  private static JsonNode getValueMember(ViewRow row, String name) {
    return row.value()[0] == '{'
        ? JsonTrees.parseMembers(row.value(), name::equals).path(name)
        : MissingNode.getInstance();
  }
}
