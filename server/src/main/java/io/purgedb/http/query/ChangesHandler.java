package io.purgedb.http.query;

import io.purgedb.coordinator.query.ChangeFeed;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.http.DocumentRenderer;
import io.purgedb.http.Handler;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code GET} and {@code POST /{db}/_changes}. */
final class ChangesHandler implements Handler {
  private static final List<String> STYLES = List.of("main_only", "all_docs");

  private final QueryService queries;

  ChangesHandler(QueryService queries) {
    this.queries = queries;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    Parameters parameters = QueryParameters.read(request);
    parameters.getChoice("feed", List.of("normal"));
    parameters.getChoice("descending", List.of("false"));
    QueryParameters.requireAbsent(parameters, "filter");
    RowFormat format =
        new RowFormat(
            parameters.getChoice("style", STYLES).equals("all_docs"),
            QueryParameters.findDocumentRenderer(parameters));
    ChangeFeed.Options options =
        new ChangeFeed.Options(
            parseSince(parameters),
            parameters.getLong("limit", Long.MAX_VALUE, 0, Long.MAX_VALUE),
            parameters.getInt("seq_interval", 1, 1, Integer.MAX_VALUE),
            format.renderer() != null);
    return queries
        .openChanges(request.getDatabase(), options)
        .thenCompose(feed -> RowStream.createResponse(new NormalFeedRenderer(feed, format)));
  }

  /** Some clients send the token as a JSON string. */
  private static String parseSince(Parameters parameters) {
    String since = Objects.requireNonNullElse(parameters.findString("since"), "0");
    return since.startsWith("\"")
        ? Objects.requireNonNull(parameters.findJsonString("since"))
        : since;
  }

  private record RowFormat(boolean listsAllLeaves, @Nullable DocumentRenderer renderer) {
    void writeRow(JsonWriter writer, ChangeFeed.Row row) {
      Document document = row.document();
      Leaf winner = document.leaves().getFirst();
      byte[] token = row.token();
      writer.beginObject().writeName("seq");
      if (token == null) {
        writer.writeNull();
      } else {
        writer.writeSafeString(token);
      }
      writer.writeName("id").writeString(document.id()).writeName("changes").beginArray();
      for (Leaf leaf : listsAllLeaves ? document.leaves() : List.of(winner)) {
        writer.beginObject().writeName("rev").writeRevision(leaf.revision()).endObject();
      }
      writer.endArray();
      if (winner.isDeleted()) {
        writer.writeName("deleted").writeBoolean(true);
      }
      if (renderer != null) {
        renderer.render(writer.writeName("doc"), document, winner);
      }
      writer.endObject();
    }
  }

  private static final class NormalFeedRenderer implements RowStream.BatchRenderer {
    private final ChangeFeed feed;
    private final RowFormat format;
    private boolean hasHeader;

    NormalFeedRenderer(ChangeFeed feed, RowFormat format) {
      this.feed = feed;
      this.format = format;
    }

    @Override
    public CompletableFuture<Boolean> renderBatch(JsonWriter writer) {
      return feed.readBatch().thenApply(rows -> writeBatch(writer, rows));
    }

    private boolean writeBatch(JsonWriter writer, List<ChangeFeed.Row> rows) {
      if (!hasHeader) {
        hasHeader = true;
        writer.beginObject().writeName("results").beginArray();
      }
      rows.forEach(row -> format.writeRow(writer, row));
      if (feed.isFinished()) {
        writer.endArray().writeName("last_seq").writeSafeString(feed.formatToken());
        writer.writeName("pending").writeNumber(feed.getPendingCount()).endObject();
      }
      return feed.isFinished();
    }
  }
}
