package io.purgedb.http.query;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.range.DocumentFetcher;
import io.purgedb.coordinator.range.RangeReader;
import io.purgedb.http.DocumentRenderer;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.KeyBounds;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RowStream;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Partition;
import io.purgedb.shard.IdRanges;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** {@code _all_docs}, {@code _design_docs} and {@code _local_docs}. */
final class AllDocsHandler implements ListingHandler {
  /** Writes the members before the rows. */
  private record Header(boolean mayCountBlockedDocuments, byte @Nullable [] changeToken) {
    /** A negative {@code offset} is unknown. */
    void writeTo(JsonWriter writer, long documentCount, long offset) {
      writeCount(
          writer.beginObject().writeName("total_rows"),
          mayCountBlockedDocuments ? -1 : documentCount);
      writeCount(writer.writeName("offset"), offset);
      if (changeToken != null) {
        writer.writeName("update_seq").writeSafeString(changeToken);
      }
      writer.writeName("rows").beginArray();
    }

    private static void writeCount(JsonWriter writer, long count) {
      if (count < 0) {
        writer.writeNull();
      } else {
        writer.writeNumber(count);
      }
    }
  }

  private final QueryService queries;
  private final AttachmentService attachments;
  private final IdScope scope;

  AllDocsHandler(QueryService queries, AttachmentService attachments, IdScope scope) {
    this.queries = queries;
    this.attachments = attachments;
    this.scope = scope;
  }

  @Override
  public Supplier<CompletableFuture<Response>> prepareQuery(
      Request request, Parameters parameters) {
    RowDocuments renderer = new RowDocuments(request, parameters, attachments);
    parameters.getChoice("reduce", List.of("false"));
    parameters.getChoice("group", List.of("false"));
    parameters.getChoice("group_level", List.of("0"));
    // With `sorted=false` any order is valid, so the rows stay sorted.
    parameters.getBoolean("sorted", true);
    Partition partition = PartitionScope.findPartition(request, parameters.findString("partition"));
    if (partition != null && scope != IdScope.ALL) {
      throw Parameters.createError(
          "partition", "no value, because these documents have no partition");
    }
    DatabaseInfo database = request.getDatabase();
    return () ->
        PartitionScope.findChangeToken(queries, request, parameters)
            .thenCompose(
                token ->
                    listRows(
                        queries.withContext(request.getResources().getQueryContext()),
                        database,
                        partition,
                        parameters,
                        renderer,
                        token.orElse(null)));
  }

  private CompletableFuture<Response> listRows(
      QueryService requestQueries,
      DatabaseInfo database,
      @Nullable Partition partition,
      Parameters parameters,
      RowDocuments renderer,
      byte @Nullable [] changeToken) {
    long skipCount = parameters.getLong("skip", 0, 0, Long.MAX_VALUE);
    long limit = parameters.getLong("limit", Long.MAX_VALUE, 0, Long.MAX_VALUE);
    IdRange range = parseRange(parameters);
    List<byte[]> keys = KeyList.findKeys(parameters);
    Header header =
        new Header(
            scope == IdScope.ALL && database.getHolds().mayBlockReadsIn(partition), changeToken);
    if (keys == null) {
      IdRange restricted =
          partition == null
              ? scope.restrict(range)
              : PartitionScope.restrictRange(range, partition);
      RangeReader reader =
          requestQueries.openRange(database, restricted, skipCount, limit, renderer.isIncluded());
      return renderer.createResponse(
          new RangeRenderer(
              partition == null ? reader : reader.restrictToShardOf(partition), renderer, header));
    }
    if (range.startId() != null || range.endId() != null) {
      throw createParseError("`keys` is incompatible with `key`, `start_key` and `end_key`");
    }
    List<byte[]> orderedKeys = range.isDescending() ? keys.reversed() : keys;
    int startIndex = (int) Math.min(skipCount, keys.size());
    List<byte[]> selectedKeys =
        orderedKeys.subList(
            startIndex, startIndex + (int) Math.min(limit, keys.size() - startIndex));
    DocumentFetcher fetcher = requestQueries.openFetcher(database, renderer.isIncluded());
    CompletableFuture<Long> documentCount =
        partition == null
            ? scope.countDocuments(requestQueries, database)
            : PartitionScope.countDocuments(requestQueries, database, partition);
    return documentCount.thenCompose(
        count ->
            renderer.createResponse(
                new KeysRenderer(fetcher, partition, renderer, header, selectedKeys, count)));
  }

  private static IdRange parseRange(Parameters parameters) {
    KeyBounds bounds = KeyBounds.parse(parameters);
    IdRange range =
        new IdRange(
            encodeBound(bounds.startKey()),
            true,
            encodeBound(bounds.endKey()),
            parameters.getBoolean("inclusive_end", true),
            parameters.getBoolean("descending", false),
            false);
    byte[] startId = range.startId();
    byte[] endId = range.endId();
    if (startId != null
        && endId != null
        && IdRanges.getScanOrder(range).compare(startId, endId) > 0) {
      throw createParseError(
          "No rows can match your key range, reverse your start_key and end_key or set descending="
              + !range.isDescending());
    }
    return range;
  }

  private static byte @Nullable [] encodeBound(@Nullable String id) {
    return id == null ? null : id.getBytes(StandardCharsets.UTF_8);
  }

  private static DatabaseException createParseError(String reason) {
    return new DatabaseException(400, "query_parse_error", reason);
  }

  private static void writeRow(JsonWriter writer, Document document, RowDocuments renderer) {
    Leaf winner = Objects.requireNonNull(document.getWinner());
    writer.beginLine().beginObject().writeName("id").writeString(document.id());
    writer.writeName("key").writeString(document.id());
    writer.writeName("value").beginObject().writeName("rev");
    DocumentRenderer.writeRevision(writer, document.id(), winner.revision());
    if (winner.isDeleted()) {
      writer.writeName("deleted").writeBoolean(true);
    }
    writer.endObject();
    if (renderer.isIncluded() && winner.isDeleted()) {
      renderer.recordAccess(document.id());
      writer.writeName("doc").writeNull();
    } else {
      renderer.writeMember(writer, document, winner);
    }
    writer.endObject();
  }

  private static boolean writeTrailer(JsonWriter writer, boolean isFinished) {
    if (isFinished) {
      writer.endLine().endArray().endObject();
    }
    return isFinished;
  }

  private static final class RangeRenderer implements RowStream.BatchRenderer {
    private final RangeReader reader;
    private final RowDocuments renderer;
    private final Header header;
    private boolean hasHeader;

    RangeRenderer(RangeReader reader, RowDocuments renderer, Header header) {
      this.reader = reader;
      this.renderer = renderer;
      this.header = header;
    }

    @Override
    public CompletableFuture<Boolean> renderBatch(JsonWriter writer) {
      return reader
          .readBatch()
          .thenApply(
              documents -> {
                if (!hasHeader) {
                  hasHeader = true;
                  header.writeTo(writer, reader.getDocumentCount(), reader.getOffset());
                }
                documents.forEach(document -> writeRow(writer, document, renderer));
                return writeTrailer(writer, reader.isFinished());
              });
    }
  }

  private final class KeysRenderer implements RowStream.BatchRenderer {
    private final DocumentFetcher fetcher;
    private final @Nullable Partition partition;
    private final RowDocuments renderer;
    private final Header header;
    private final List<byte[]> keys;
    private final long documentCount;
    private int rowCount;

    KeysRenderer(
        DocumentFetcher fetcher,
        @Nullable Partition partition,
        RowDocuments renderer,
        Header header,
        List<byte[]> keys,
        long documentCount) {
      this.fetcher = fetcher;
      this.partition = partition;
      this.renderer = renderer;
      this.header = header;
      this.keys = keys;
      this.documentCount = documentCount;
    }

    @Override
    public CompletableFuture<Boolean> renderBatch(JsonWriter writer) {
      return fetcher
          .fetchPrefix(keys.subList(rowCount, keys.size()).stream().map(KeyList::decodeId))
          .thenApply(
              documents -> {
                if (rowCount == 0) {
                  header.writeTo(writer, documentCount, -1);
                }
                documents.forEach(document -> writeKeyRow(writer, keys.get(rowCount++), document));
                return writeTrailer(writer, rowCount == keys.size());
              });
    }

    private void writeKeyRow(JsonWriter writer, byte[] key, Document document) {
      if (!scope.contains(document)
          || (partition != null && !partition.containsId(document.id()))) {
        writer.beginLine().beginObject().writeName("key").writeRawValue(key);
        writer.writeName("error").writeString("not_found").endObject();
      } else {
        writeRow(writer, document, renderer);
      }
    }
  }
}
