package io.purgedb.http.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.coordinator.feed.Event;
import io.purgedb.coordinator.feed.EventCursor;
import io.purgedb.coordinator.feed.EventFeed;
import io.purgedb.coordinator.feed.EventReader;
import io.purgedb.coordinator.feed.PurgeFeed;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.http.Access;
import io.purgedb.http.DocumentRenderer;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.http.RowStream;
import io.purgedb.http.document.DocumentIds;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.selector.JsonTrees;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Serves the {@link EventFeed} below {@code /{db}/_purge_consumers/{name}}. */
record EventRoutes(PurgeFeed purges, QueryService queries) {
  private static final int DEFAULT_LIMIT = 1000;
  private static final int MAX_COUNT = 10_000;

  /** A response below this size is sent whole, so that every failure sets its status. */
  private static final int MIN_CHUNK_BYTES = 256 << 10;

  private static final DocumentRenderer RENDERER =
      new DocumentRenderer(false, false, false, false, 0);

  void addTo(RouteTable routes) {
    String pattern = PurgeFeedRoutes.CONSUMER_PATTERN;
    routes.add(HttpMethod.POST, pattern + "/events", Access.CONSUMER, this::readEvents);
    routes.add(HttpMethod.POST, pattern + "/compare", Access.CONSUMER, this::compareDocuments);
    routes.add(HttpMethod.POST, pattern + "/reseed", Access.CONSUMER, this::reseedRange);
  }

  CompletableFuture<Response> registerConsumer(Request request) {
    int shardCount = request.getDatabase().getShardCount();
    int rangeCount = request.getParameters().getInt("ranges", 1, 1, shardCount);
    return new EventFeed(purges, queries)
        .registerConsumer(request.getDatabase(), PurgeFeedRoutes.getName(request), rangeCount)
        .thenApply(cursors -> cursors.stream().map(EventCursor::formatText).toList())
        .thenApply(cursors -> Response.serializeJson(201, Map.of("cursors", cursors)));
  }

  private CompletableFuture<Response> reseedRange(Request request) {
    EventCursor lost = parseCursor(request.parseJsonObject(), "cursor");
    return new EventFeed(purges, queries)
        .reseedRange(request.getDatabase(), PurgeFeedRoutes.getName(request), lost)
        .thenApply(cursor -> Response.serializeJson(200, Map.of("cursor", cursor.formatText())));
  }

  private CompletableFuture<Response> readEvents(Request request) {
    EventCursor cursor = parseCursor(request.parseJsonObject(), "cursor");
    int limit = request.getParameters().getInt("limit", DEFAULT_LIMIT, 1, MAX_COUNT);
    return createFeed(request)
        .openBatch(request.getDatabase(), PurgeFeedRoutes.getName(request), cursor, limit)
        .thenCompose(
            batch ->
                streamEvents(
                    request,
                    batch.reader(),
                    writer -> {
                      EventFeed.End end = batch.getEnd().get();
                      writer.writeName("compare_blocked").writeBoolean(batch.hasRelease());
                      writer.writeName("has_more").writeBoolean(end.hasMore());
                      writer.writeName("cursor").writeString(end.cursor().formatText());
                    }));
  }

  private CompletableFuture<Response> compareDocuments(Request request) {
    JsonNode body = request.parseJsonObject();
    EventCursor cursor = parseCursor(body, "cursor", "revisions");
    return createFeed(request)
        .openComparison(
            request.getDatabase(),
            PurgeFeedRoutes.getName(request),
            cursor,
            parseEntries(body.path("revisions")))
        .thenCompose(
            comparison ->
                streamEvents(
                    request,
                    comparison.reader(),
                    writer -> {
                      writer.writeName("skipped").beginArray();
                      comparison.skippedIds().forEach(writer::writeString);
                      writer.endArray();
                    }));
  }

  private EventFeed createFeed(Request request) {
    return new EventFeed(purges, queries.withContext(request.getResources().getQueryContext()));
  }

  private static EventCursor parseCursor(JsonNode body, String... memberNames) {
    JsonTrees.checkMemberNames(body, List.of(memberNames));
    String text = PurgeFeedRoutes.getCursor(body);
    if (!EventCursor.isEventCursor(text)) {
      throw DatabaseException.createBadRequest(
          "`cursor` must be one from a registration with `ranges`.");
    }
    return EventCursor.parse(text);
  }

  private static List<EventFeed.Entry> parseEntries(JsonNode revisions) {
    if (!revisions.isObject()
        || revisions.size() > MAX_COUNT
        || !revisions.valueStream().allMatch(value -> value.isString() || value.isNull())) {
      throw DatabaseException.createBadRequest(
          "`revisions` must map at most " + MAX_COUNT + " ids to a revision or to null.");
    }
    List<EventFeed.Entry> entries = new ArrayList<>();
    revisions.forEachEntry(
        (id, revision) -> {
          if (id.startsWith("_")) {
            throw DatabaseException.createBadRequest("An id in `revisions` starts with `_`.");
          }
          entries.add(
              new EventFeed.Entry(
                  DocumentIds.encode(id),
                  revision.isNull() ? null : Revision.parse(revision.stringValue())));
        });
    return entries;
  }

  private static CompletableFuture<Response> streamEvents(
      Request request, EventReader reader, Consumer<JsonWriter> writeTrailer) {
    boolean[] isStarted = {false};
    return RowStream.createResponse(
        writer -> {
          if (!isStarted[0]) {
            isStarted[0] = true;
            writer.beginObject().writeName("events").beginArray();
          }
          return renderChunk(request, reader, writer)
              .thenApply(
                  _ -> {
                    if (reader.isFinished()) {
                      writeTrailer.accept(writer.endArray());
                      writer.endObject();
                    }
                    return reader.isFinished();
                  });
        });
  }

  private static CompletableFuture<Void> renderChunk(
      Request request, EventReader reader, JsonWriter writer) {
    return reader
        .readEvents()
        .thenCompose(
            events -> {
              events.forEach(event -> renderEvent(request, writer, event));
              return reader.isFinished() || writer.getSizeBytes() >= MIN_CHUNK_BYTES
                  ? completedFuture(null)
                  : renderChunk(request, reader, writer);
            });
  }

  private static void renderEvent(Request request, JsonWriter writer, Event event) {
    writer.beginObject().writeName("type");
    writer.writeString(event.type().name().toLowerCase(Locale.ROOT));
    writer.writeName("id").writeString(event.id());
    Document document = event.document();
    if (document != null) {
      Leaf winner = document.leaves().getFirst();
      request.recordAccess(event.id());
      writer.writeName("rev").writeRevision(winner.revision());
      RENDERER.render(writer.writeName("doc"), document, winner);
    }
    writer.endObject();
  }
}
