package io.purgedb.http.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.design.IndexSynchronizer;
import io.purgedb.coordinator.design.JsonViews;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.view.ViewOptions;
import io.purgedb.http.Access;
import io.purgedb.http.Json;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.model.Document;
import io.purgedb.model.Hashing;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.IndexInfo;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The routes that query and describe map and reduce views. */
final class ViewRoutes {
  private final QueryService queries;
  private final AttachmentService attachments;

  ViewRoutes(QueryService queries, AttachmentService attachments) {
    this.queries = queries;
    this.attachments = attachments;
  }

  void addTo(RouteTable routes) {
    ListingHandler handler = this::prepareQuery;
    for (String prefix : PartitionPaths.ENDPOINT_PREFIXES) {
      handler.addTo(routes, prefix + "/_design/{name}/_view/{view}");
    }
    routes.add(HttpMethod.GET, "/{db}/_design/{name}/_info", Access.MEMBER, this::describeViews);
    // The files of a view are erased as soon as its definition is gone.
    routes.add(
        HttpMethod.POST,
        "/{db}/_view_cleanup",
        Access.DATABASE_ADMIN,
        _ -> completedFuture(Response.createOk(202)));
  }

  private Supplier<CompletableFuture<Response>> prepareQuery(
      Request request, Parameters parameters) {
    DatabaseInfo database = request.getDatabase();
    int nameIndex = PartitionPaths.findPartition(request) == null ? 2 : 4;
    String designId = Document.DESIGN_PREFIX + request.getSegments().get(nameIndex);
    String viewName = request.getSegments().get(nameIndex + 2);
    ViewOptions options =
        ViewParameters.parseOptions(
            parameters, PartitionScope.findPartition(request, parameters.findString("partition")));
    RowDocuments documents = new RowDocuments(request, parameters, attachments);
    return () ->
        PartitionScope.findChangeToken(queries, request, parameters)
            .thenCompose(
                token ->
                    queries
                        .withContext(request.getResources().getQueryContext())
                        .openView(
                            database,
                            designId,
                            viewName,
                            options,
                            request.getResources()::awaitReaderState)
                        .thenApply(
                            reader -> new ViewRenderer(reader, documents, token.orElse(null))))
            .thenCompose(documents::createResponse);
  }

  private CompletableFuture<Response> describeViews(Request request) {
    String name = request.getSegments().get(2);
    String designId = Document.DESIGN_PREFIX + name;
    IndexSynchronizer designs = queries.getIndexSynchronizer();
    return designs
        .readBody(request.getDatabase(), designId)
        .thenCompose(_ -> designs.synchronize(request.getDatabase(), designId))
        .thenCompose(
            database -> {
              List<IndexDefinition> views =
                  database.indexes().stream()
                      .filter(
                          index ->
                              index.designDocumentId().equals(designId)
                                  && !index.isValidation()
                                  && index.type() != IndexDefinition.Type.TEXT)
                      .toList();
              return Futures.collectAll(
                      views.stream().map(view -> queries.readIndexInfo(database, view)).toList())
                  .thenApply(
                      infos ->
                          renderInfo(
                              name,
                              views,
                              infos.stream().reduce(IndexInfo.EMPTY, IndexInfo::addInfo)));
            });
  }

  private static Response renderInfo(String name, List<IndexDefinition> views, IndexInfo info) {
    byte[] definitions =
        Json.serialize(views.stream().map(view -> List.of(view.name(), view.fields())).toList());
    JsonWriter writer = new JsonWriter().beginObject().writeName("name").writeString(name);
    writer.writeName("view_index").beginObject();
    writer
        .writeName("language")
        .writeString(
            views.stream().allMatch(IndexDefinition::hasScript)
                ? "javascript"
                : JsonViews.LANGUAGE);
    writer
        .writeName("signature")
        .writeString(HexFormat.of().formatHex(Hashing.getSha256().digest(definitions), 0, 16));
    writer.writeName("updater_running").writeBoolean(info.isBuilding());
    writer.writeName("sizes").beginObject().writeName("file").writeNumber(info.diskSizeBytes());
    return Response.createJson(200, writer.endObject().endObject().endObject());
  }
}
