package io.purgedb.http.erasure;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.ReceiptFilter;
import io.purgedb.erasure.RepeatedWriteDetector;
import io.purgedb.http.Access;
import io.purgedb.http.AuditLog;
import io.purgedb.http.Json;
import io.purgedb.http.Parameters;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.http.document.DocumentIds;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Partition;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Serves {@code _erasures} of a database and of each partition. */
public final class ErasureRoutes {
  public static final int MAX_ID_COUNT = ErasureService.MAX_TARGET_COUNT;

  private static final int MAX_REFERENCE_LENGTH = 1024;
  private static final Set<String> MEMBER_NAMES =
      Set.of(
          "ids",
          "selector",
          "max_matches",
          "leaves_only",
          "standing",
          "reference",
          "preview_token",
          "dry_run");

  private final ErasureService erasures;
  private final ReceiptExporter exporter;
  private final ReleaseGuard releaseGuard;

  public ErasureRoutes(
      ErasureService erasures, ReceiptExporter exporter, RepeatedWriteDetector detector) {
    this.exporter = exporter;
    this.releaseGuard = new ReleaseGuard(erasures, exporter, detector);
    this.erasures = erasures;
  }

  public void addTo(RouteTable routes) {
    addOrderRoutes(routes, "/{db}", Access.DATABASE_ADMIN);
    addOrderRoutes(routes, PartitionPaths.PREFIX, Access.ERASER);
  }

  private void addOrderRoutes(RouteTable routes, String prefix, Access access) {
    routes.add(HttpMethod.POST, prefix + "/_erasures", access, this::postOrder);
    routes.add(HttpMethod.GET, prefix + "/_erasures", access, this::listReceipts);
    routes.add(HttpMethod.POST, prefix + "/_id_states", access, this::readIdStates);
    routes.add(HttpMethod.POST, prefix + "/_erasures/{id}/release", access, this::releaseOrder);
    routes.add(HttpMethod.GET, prefix + "/_erasures/{id}", access, this::readReceipt);
  }

  private CompletableFuture<Response> readReceipt(Request request) {
    DatabaseInfo database = request.getDatabase();
    String orderId = request.getSegments().getLast();
    return erasures
        .checkPartition(database, orderId, PartitionPaths.findPartition(request))
        .thenCompose(_ -> erasures.readReceipt(database, orderId))
        .thenCompose(receipt -> exporter.exportReceipt(database, receipt))
        .thenApply(ErasureRoutes::createResponse);
  }

  /** An order cannot be undone, so a misspelled {@code dry_run} must not start one. */
  private CompletableFuture<Response> postOrder(Request request) {
    JsonNode body = request.parseJsonObject();
    request.requireUniqueParameters();
    Json.requireUniqueMembers(request.getBody());
    if (!MEMBER_NAMES.containsAll(body.propertyNames())
        || !Set.of("dry_run").containsAll(request.getParameters().getNames())) {
      throw DatabaseException.createBadRequest(
          "An order has only the members `ids`, `selector`, `max_matches`, `leaves_only`, `standing`, `reference`, `preview_token` and `dry_run`, and the parameter `dry_run`.");
    }
    boolean isRequestedByParameter = request.getParameters().getBoolean("dry_run", false);
    boolean isDryRun = parseFlag(body, "dry_run", false) || isRequestedByParameter;
    boolean isStanding = parseFlag(body, "standing", true);
    ErasureService.Scope scope = parseScope(request, body);
    DryRunRights.checkScope(request, scope);
    if (isDryRun) {
      return erasures
          .previewOrder(request.getDatabase(), scope)
          .thenApply(
              preview -> {
                recordIds(request, preview.sampleIds());
                return createResponse(preview);
              });
    }
    return erasures
        .submitOrder(
            request.getDatabase(),
            new ErasureService.Order(
                scope,
                parseReference(body.path("reference")),
                AuditLog.getUserName(request),
                isStanding,
                parsePreviewToken(body.path("preview_token"))))
        .whenComplete(
            (receipt, failure) ->
                AuditLog.logEvent(
                    request,
                    "erasure_order",
                    failure == null
                        ? Map.of("id", receipt.id())
                        : Map.of("status", AuditLog.getStatus(failure))))
        .thenApply(receipt -> Response.serializeJson(202, Map.of("id", receipt.id())));
  }

  private CompletableFuture<Response> releaseOrder(Request request) {
    request.requireJsonContentType();
    String orderId = request.getSegments().get(PartitionPaths.countPrefixSegments(request) + 1);
    return erasures
        .checkPartition(request.getDatabase(), orderId, PartitionPaths.findPartition(request))
        .thenCompose(_ -> releaseGuard.checkRelease(request, orderId))
        .thenCompose(
            _ ->
                erasures.releaseOrder(
                    request.getDatabase(), orderId, AuditLog.getUserName(request)))
        .whenComplete(
            (_, failure) ->
                AuditLog.logEvent(
                    request,
                    "erasure_release",
                    failure == null
                        ? Map.of("id", orderId)
                        : Map.of("status", AuditLog.getStatus(failure))))
        .thenCompose(receipt -> exporter.exportReceipt(request.getDatabase(), receipt))
        .thenApply(ErasureRoutes::createResponse);
  }

  private CompletableFuture<Response> listReceipts(Request request) {
    if (!Set.of("before", "limit", "reference", "state")
        .containsAll(request.getParameters().getNames())) {
      throw DatabaseException.createBadRequest(
          "The list of receipts has only the parameters `before`, `limit`, `reference` and `state`.");
    }
    return erasures
        .listReceipts(
            request.getDatabase(),
            request.getParameters().findString("before"),
            parseFilter(request.getParameters(), PartitionPaths.findPartition(request)),
            request.getParameters().getInt("limit", 100, 1, 1000))
        .thenApply(receipts -> createResponse(Map.of("erasures", receipts)));
  }

  private CompletableFuture<Response> readIdStates(Request request) {
    ErasureService.IdScope scope =
        new ErasureService.IdScope(
            recordIds(request, parseIds(request.parseJsonObject().path("ids"), MAX_ID_COUNT)),
            PartitionPaths.findPartition(request));
    return erasures
        .readIdStates(request.getDatabase(), scope.ids())
        .thenApply(states -> createResponse(Map.of("rows", states)));
  }

  private static ReceiptFilter parseFilter(Parameters parameters, @Nullable Partition partition) {
    String names = parameters.findString("state");
    return new ReceiptFilter(
        parameters.findString("reference"),
        names == null
            ? ReceiptFilter.NONE.states()
            : Arrays.stream(names.split(",", -1))
                .map(ErasureRoutes::parseState)
                .collect(Collectors.toSet()),
        partition);
  }

  private static Receipt.State parseState(String name) {
    return Arrays.stream(Receipt.State.values())
        .filter(state -> AdminJson.formatConstant(state).equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                Parameters.createError(
                    "state", "running, saved, held, erased or failed, separated by commas"));
  }

  private static ErasureService.Scope parseScope(Request request, JsonNode body) {
    Partition partition = PartitionPaths.findPartition(request);
    if (body.has("ids") == body.has("selector")) {
      throw DatabaseException.createBadRequest("Exactly one of `ids` and `selector` is required.");
    }
    if (body.has("ids")) {
      if (body.has("max_matches") || body.has("leaves_only")) {
        throw DatabaseException.createBadRequest(
            "`max_matches` and `leaves_only` apply only to a `selector`.");
      }
      return new ErasureService.IdScope(
          recordIds(request, parseIds(body.required("ids"), MAX_ID_COUNT)), partition);
    }
    return new ErasureService.SelectorScope(
            OrderSelectors.parseSelector(body.required("selector")),
            parseMaxMatchCount(body.path("max_matches")),
            parseFlag(body, "leaves_only", false))
        .withPartition(partition);
  }

  /** Adds {@code ids} to the request's entry in the access log, and returns them. */
  private static List<String> recordIds(Request request, List<String> ids) {
    if (request.isLogged()) {
      ids.forEach(id -> request.recordAccess(id.getBytes(StandardCharsets.UTF_8)));
    }
    return ids;
  }

  static boolean parseFlag(JsonNode body, String name, boolean defaultValue) {
    JsonNode value = body.path(name);
    if (!value.isMissingNode() && !value.isBoolean()) {
      throw DatabaseException.createBadRequest("`" + name + "` must be true or false.");
    }
    return value.asBoolean(defaultValue);
  }

  private static @Nullable String parsePreviewToken(JsonNode value) {
    if (!value.isMissingNode() && !value.isString()) {
      throw DatabaseException.createBadRequest(
          "`preview_token` must be the string that a `dry_run` returned.");
    }
    return value.stringValue(null);
  }

  private static long parseMaxMatchCount(JsonNode value) {
    if (value.isMissingNode()) {
      return ErasureService.DEFAULT_MAX_MATCH_COUNT;
    }
    if (!value.isIntegralNumber() || !value.canConvertToLong() || value.longValue() < 1) {
      throw DatabaseException.createBadRequest("`max_matches` must be a positive integer.");
    }
    return value.longValue();
  }

  static List<String> parseIds(JsonNode array, int maxCount) {
    if (!array.isArray()
        || array.isEmpty()
        || array.size() > maxCount
        || !array.valueStream().allMatch(JsonNode::isString)) {
      throw DatabaseException.createBadRequest(
          "`ids` must be an array of 1 to " + maxCount + " strings.");
    }
    List<String> ids = array.valueStream().map(JsonNode::stringValue).distinct().toList();
    ids.forEach(DocumentIds::encode);
    return ids;
  }

  static String parseReference(JsonNode value) {
    if (!value.isString()
        || value.stringValue().isBlank()
        || value.stringValue().length() > MAX_REFERENCE_LENGTH) {
      throw DatabaseException.createBadRequest(
          "`reference` must be a string of 1 to " + MAX_REFERENCE_LENGTH + " characters.");
    }
    if (value.stringValue().contains("\uFFFD")) {
      throw DatabaseException.createBadRequest(
          "`reference` contains U+FFFD, so the client decoded it with the wrong encoding.");
    }
    return value.stringValue();
  }

  static Response createResponse(Object value) {
    return Response.serializeJson(200, AdminJson.MAPPER.valueToTree(value));
  }
}
