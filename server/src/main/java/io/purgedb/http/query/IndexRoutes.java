package io.purgedb.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.design.DesignDocuments;
import io.purgedb.coordinator.design.JsonViews;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.range.RangeReader;
import io.purgedb.http.Access;
import io.purgedb.http.Json;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.http.document.DocumentIds;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.pipeline.EditPipeline;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.SortField;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The {@code _index} routes, which read and edit the design documents of JSON indexes. */
final class IndexRoutes {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final Set<String> OPTION_NAMES =
      Set.of("index", "ddoc", "name", "type", "partitioned", "w");
  private static final Set<String> DEFINITION_NAMES =
      Set.of("fields", JsonViews.FILTER, "selector");

  /** Each further attempt follows a concurrent edit of the same design document. */
  private static final int MAX_ATTEMPT_COUNT = 16;

  private final QueryService queries;
  private final EditPipeline pipeline;

  IndexRoutes(QueryService queries, EditPipeline pipeline) {
    this.pipeline = pipeline;
    this.queries = queries;
  }

  void addTo(RouteTable routes) {
    routes.add(HttpMethod.GET, "/{db}/_index", Access.MEMBER, this::listIndexes);
    routes.add(HttpMethod.POST, "/{db}/_index", Access.DATABASE_ADMIN, this::createIndex);
    for (String prefix : List.of("/{db}/_index/", "/{db}/_index/_design/")) {
      routes.add(
          HttpMethod.DELETE,
          prefix + "{name}/json/{index}",
          Access.DATABASE_ADMIN,
          this::deleteIndex);
    }
  }

  static ObjectNode formatIdIndex() {
    return formatIndex(
        null, "_all_docs", new JsonViews.View(List.of(new SortField("_id", false)), null));
  }

  static ObjectNode formatIndex(@Nullable String designId, String name, JsonViews.View view) {
    ObjectNode index = NODES.objectNode().put("ddoc", designId).put("name", name);
    index.put("type", designId == null ? "special" : "json");
    return index.set("def", JsonViews.formatDefinition(view));
  }

  private CompletableFuture<Response> listIndexes(Request request) {
    long skipCount = request.getParameters().getLong("skip", 0, 0, Long.MAX_VALUE);
    long limit = request.getParameters().getLong("limit", Long.MAX_VALUE, 0, Long.MAX_VALUE);
    ArrayNode indexes = NODES.arrayNode().add(formatIdIndex());
    RangeReader reader =
        queries.openRange(request.getDatabase(), DesignDocuments.RANGE, 0, Long.MAX_VALUE, true);
    return collectIndexes(reader, indexes)
        .thenApply(
            _ -> {
              ObjectNode result = NODES.objectNode().put("total_rows", indexes.size());
              result
                  .putArray("indexes")
                  .addAll(indexes.valueStream().skip(skipCount).limit(limit).toList());
              return Response.serializeJson(200, result);
            });
  }

  private static CompletableFuture<Void> collectIndexes(RangeReader reader, ArrayNode indexes) {
    return reader.forEachDocument(
        document -> {
          String designId = new String(document.id(), UTF_8);
          JsonNode body =
              DesignDocuments.parseIndexMembers(document.leaves().getFirst().content().body());
          JsonViews.parseViews(JsonViews.getViews(body), _ -> {})
              .forEach((name, view) -> indexes.add(formatIndex(designId, name, view)));
        });
  }

  private CompletableFuture<Response> createIndex(Request request) {
    MangoOptions options = MangoOptions.readBody(request, OPTION_NAMES);
    if (!findName(options, "type", "json").equals("json")) {
      throw MangoOptions.createError(
          "invalid_index", "type", "\"json\"; define a text index under `nouveau`");
    }
    if (options.getBoolean("partitioned", false) && !request.getDatabase().isPartitioned()) {
      throw MangoOptions.createError("invalid_index", "partitioned", "false");
    }
    MangoOptions definition = MangoOptions.parse(options.getRequired("index"), DEFINITION_NAMES);
    JsonViews.View index =
        JsonViews.parseView(definition.getRequired("fields"), definition.object());
    ObjectNode view = JsonViews.createView(index);
    String defaultName = UUID.nameUUIDFromBytes(Json.serialize(view)).toString().replace("-", "");
    String name = findName(options, "name", defaultName);
    String designId = MangoOptions.toDesignId(findName(options, "ddoc", defaultName));
    return editViews(
            request,
            designId,
            views -> {
              boolean isNew = !index.equals(JsonViews.parseViews(views, _ -> {}).get(name));
              views.set(name, view);
              return isNew;
            },
            1)
        .thenApply(
            isCreated ->
                Response.serializeJson(
                    200,
                    NODES
                        .objectNode()
                        .put("result", isCreated ? "created" : "exists")
                        .put("id", designId)
                        .put("name", name)));
  }

  private static String findName(MangoOptions options, String option, String defaultName) {
    String name = options.findString(option, "invalid_string");
    if ("".equals(name)) {
      throw MangoOptions.createError("invalid_empty_string", option, "a non-empty string");
    }
    return Objects.requireNonNullElse(name, defaultName);
  }

  private CompletableFuture<Response> deleteIndex(Request request) {
    List<String> segments = request.getSegments();
    return editViews(
            request,
            MangoOptions.toDesignId(segments.get(segments.size() - 3)),
            views -> views.remove(segments.getLast()) != null,
            1)
        .thenApply(
            isDeleted -> {
              if (!isDeleted) {
                throw DatabaseException.createNotFound("missing");
              }
              return Response.createOk(200);
            });
  }

  /** Saves the design document if {@code editor} returns that it changed the views. */
  private CompletableFuture<Boolean> editViews(
      Request request, String designId, Predicate<ObjectNode> editor, int attemptNumber) {
    byte[] id = DocumentIds.encode(designId);
    DatabaseInfo database = request.getDatabase();
    DocumentService documents = pipeline.bindCaller(request.getEditCaller());
    return documents
        .read(database, id, false)
        .thenCompose(
            document -> {
              Edit edit = createEdit(id, document.getWinner(), editor);
              // An earlier request may have saved the same edit, and then failed.
              return edit == null
                  ? queries.synchronizeIndexes(database, designId).thenApply(_ -> false)
                  : documents.edit(database, edit).thenApply(_ -> true);
            })
        .exceptionallyCompose(
            failure ->
                DatabaseException.hasStatus(failure, 409) && attemptNumber < MAX_ATTEMPT_COUNT
                    ? editViews(request, designId, editor, attemptNumber + 1)
                    : CompletableFuture.failedFuture(failure));
  }

  /** The edit that removes the last view deletes a design document that holds nothing else. */
  private static @Nullable Edit createEdit(
      byte[] id, @Nullable Leaf winner, Predicate<ObjectNode> editor) {
    Leaf parent = winner == null || winner.isDeleted() ? null : winner;
    Content content = parent == null ? Content.TOMBSTONE : parent.content();
    ObjectNode body = JsonTrees.parseMembersWithRawNumbers(content.body(), _ -> true);
    if (!body.has("language") && !body.has("views")) {
      body.put("language", JsonViews.LANGUAGE);
    }
    if (!body.has("views")) {
      body.putObject("views");
    }
    if (!(JsonViews.getViews(body) instanceof ObjectNode storedViews)) {
      throw new DatabaseException(
          400, "invalid_ddoc_lang", "The design document's `language` is not \"query\".");
    }
    ObjectNode views = body.putObject("views").setAll(storedViews);
    if (!editor.test(views)) {
      return null;
    }
    boolean isEmpty = views.isEmpty() && body.size() == 2 && content.attachments().length == 0;
    return new Edit.Update(
        id,
        parent == null ? null : parent.revision(),
        isEmpty
            ? Content.TOMBSTONE
            : new Content(false, Json.serialize(body), content.attachments()));
  }
}
