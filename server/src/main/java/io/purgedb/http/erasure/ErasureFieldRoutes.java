package io.purgedb.http.erasure;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.MetadataService;
import io.purgedb.erasure.ErasureFields;
import io.purgedb.http.Access;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** Declares the fields by which orders select documents. */
public final class ErasureFieldRoutes {
  private static final String PATH = "/{db}/_erasure_fields";

  private final MetadataService metadata;

  public ErasureFieldRoutes(MetadataService metadata) {
    this.metadata = metadata;
  }

  public void addTo(RouteTable routes) {
    routes.add(HttpMethod.GET, PATH, Access.DATABASE_ADMIN, this::readFields);
    routes.add(HttpMethod.PUT, PATH, Access.DATABASE_ADMIN, this::declareFields);
  }

  private CompletableFuture<Response> readFields(Request request) {
    return metadata
        .readLatest()
        .thenApply(
            state ->
                Response.serializeJson(
                    200,
                    Map.of(
                        "fields",
                        ErasureFields.listDeclaredPaths(
                            state.getCurrentState(request.getDatabase())))));
  }

  private CompletableFuture<Response> declareFields(Request request) {
    JsonNode body = request.parseJsonObject();
    JsonNode fields = body.path("fields");
    if (body.size() != 1
        || !fields.isArray()
        || !fields.valueStream().allMatch(JsonNode::isString)) {
      throw DatabaseException.createBadRequest(
          "The body must have one member, `fields`, with an array of strings.");
    }
    if (!metadata.getCurrent().hasFeatureLevel(FeatureLevels.LEVEL_7)) {
      throw DatabaseException.createBadRequest("Erasure fields need feature level 7.");
    }
    List<String> paths = fields.valueStream().map(JsonNode::asString).toList();
    return metadata
        .submit(ErasureFields.createDeclaration(request.getDatabase(), paths))
        .thenApply(_ -> Response.createOk(200));
  }
}
