package io.purgedb.http.erasure;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.erasure.ErasureService;
import io.purgedb.http.Access;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.http.document.DocumentIds;
import io.purgedb.model.DatabaseException;
import io.purgedb.selector.Condition;
import io.purgedb.selector.Selector;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** Serves {@code /{db}/_erasures}. */
public final class ErasureRoutes {
  public static final int MAX_ID_COUNT = 200_000;

  private static final int MAX_REFERENCE_LENGTH = 1024;
  private static final Set<String> MEMBER_NAMES = Set.of("ids", "selector", "reference", "dry_run");

  private final ErasureService erasures;

  public ErasureRoutes(ErasureService erasures) {
    this.erasures = erasures;
  }

  public void addTo(RouteTable routes) {
    routes.add(HttpMethod.POST, "/{db}/_erasures", Access.DATABASE_ADMIN, this::postOrder);
    routes.add(HttpMethod.GET, "/{db}/_erasures", Access.DATABASE_ADMIN, this::listReceipts);
    routes.add(
        HttpMethod.GET,
        "/{db}/_erasures/{id}",
        Access.DATABASE_ADMIN,
        request ->
            erasures
                .readReceipt(request.getDatabase(), request.getSegments().getLast())
                .thenApply(ErasureRoutes::createResponse));
  }

  /** An order cannot be undone, so a misspelled {@code dry_run} must not start one. */
  private CompletableFuture<Response> postOrder(Request request) {
    JsonNode body = request.parseJsonObject();
    if (!MEMBER_NAMES.containsAll(body.propertyNames())
        || !Set.of("dry_run").containsAll(request.getParameters().getNames())) {
      throw DatabaseException.createBadRequest(
          "An order has only the members `ids`, `selector`, `reference` and `dry_run`, and the parameter `dry_run`.");
    }
    JsonNode dryRun = body.path("dry_run");
    if (!dryRun.isMissingNode() && !dryRun.isBoolean()) {
      throw DatabaseException.createBadRequest("`dry_run` must be true or false.");
    }
    ErasureService.Scope scope = parseScope(body);
    if (request.getParameters().getBoolean("dry_run", false) || dryRun.asBoolean(false)) {
      return erasures
          .previewOrder(request.getDatabase(), scope)
          .thenApply(ErasureRoutes::createResponse);
    }
    return erasures
        .submitOrder(request.getDatabase(), scope, parseReference(body.path("reference")))
        .thenApply(receipt -> Response.serializeJson(202, Map.of("id", receipt.id())));
  }

  private CompletableFuture<Response> listReceipts(Request request) {
    return erasures
        .listReceipts(
            request.getDatabase(),
            request.getParameters().findString("before"),
            request.getParameters().getInt("limit", 100, 1, 1000))
        .thenApply(receipts -> createResponse(Map.of("erasures", receipts)));
  }

  private static ErasureService.Scope parseScope(JsonNode body) {
    if (body.has("ids") == body.has("selector")) {
      throw DatabaseException.createBadRequest("Exactly one of `ids` and `selector` is required.");
    }
    if (body.has("ids")) {
      return new ErasureService.IdScope(parseIds(body.required("ids")));
    }
    Selector selector = Selector.parse(body.required("selector"));
    if (selector.getCondition() instanceof Condition.And and && and.conditions().isEmpty()) {
      throw DatabaseException.createBadRequest(
          "`selector` has no condition. To erase every document, delete the database.");
    }
    return new ErasureService.SelectorScope(selector);
  }

  private static List<String> parseIds(JsonNode array) {
    if (!array.isArray()
        || array.isEmpty()
        || array.size() > MAX_ID_COUNT
        || !array.valueStream().allMatch(JsonNode::isString)) {
      throw DatabaseException.createBadRequest(
          "`ids` must be an array of 1 to " + MAX_ID_COUNT + " strings.");
    }
    List<String> ids = array.valueStream().map(JsonNode::stringValue).distinct().toList();
    ids.forEach(DocumentIds::encode);
    return ids;
  }

  private static String parseReference(JsonNode value) {
    if (!value.isString()
        || value.stringValue().isBlank()
        || value.stringValue().length() > MAX_REFERENCE_LENGTH) {
      throw DatabaseException.createBadRequest(
          "`reference` must be a string of 1 to " + MAX_REFERENCE_LENGTH + " characters.");
    }
    return value.stringValue();
  }

  static Response createResponse(Object value) {
    return Response.serializeJson(200, AdminJson.MAPPER.valueToTree(value));
  }
}
