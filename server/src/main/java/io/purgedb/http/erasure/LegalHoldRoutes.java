package io.purgedb.http.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.erasure.LegalHoldService;
import io.purgedb.http.Access;
import io.purgedb.http.AuditLog;
import io.purgedb.http.Json;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.http.document.DocumentIds;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Partition;
import io.purgedb.rule.HoldScope;
import io.purgedb.rule.IncomingRevision;
import io.purgedb.rule.LegalHold;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Serves {@code /{db}/_legal_holds}, described in {@code docs/reference/legal-holds.md}. */
public final class LegalHoldRoutes {
  private static final String LIST_PATTERN = "/{db}/_legal_holds";
  private static final String HOLD_PATTERN = LIST_PATTERN + "/{name}";

  /** Their hashes fit in one metadata command. */
  private static final int MAX_ID_COUNT = 5000;

  private static final Set<String> MEMBER_NAMES =
      Set.of("ids", "selector", "partition", "block_reads", "reference");

  private final LegalHoldService holds;

  public LegalHoldRoutes(LegalHoldService holds) {
    this.holds = holds;
  }

  public void addTo(RouteTable routes) {
    routes.add(HttpMethod.GET, LIST_PATTERN, Access.DATABASE_ADMIN, LegalHoldRoutes::listHolds);
    routes.add(HttpMethod.GET, HOLD_PATTERN, Access.DATABASE_ADMIN, LegalHoldRoutes::getHold);
    routes.add(HttpMethod.PUT, HOLD_PATTERN, Access.DATABASE_ADMIN, this::placeHold);
    // A hold protects documents from the database's own administrators.
    routes.add(HttpMethod.DELETE, HOLD_PATTERN, Access.SERVER_ADMIN, this::releaseHold);
  }

  private static CompletableFuture<Response> listHolds(Request request) {
    requireNoParameters(request);
    return completedFuture(
        Response.serializeJson(200, Map.of("legal_holds", describeHolds(request.getDatabase()))));
  }

  static List<ObjectNode> describeHolds(DatabaseInfo database) {
    return database.getHolds().listHolds().stream().map(LegalHoldRoutes::describeHold).toList();
  }

  private static CompletableFuture<Response> getHold(Request request) {
    return completedFuture(Response.serializeJson(200, describeHold(getNamedHold(request))));
  }

  /** Throws status 404 if the path names no hold. */
  private static LegalHold getNamedHold(Request request) {
    requireNoParameters(request);
    LegalHold hold = request.getDatabase().getHolds().findHold(request.getSegments().getLast());
    if (hold == null) {
      throw DatabaseException.createNotFound("The legal hold does not exist.");
    }
    return hold;
  }

  private CompletableFuture<Response> placeHold(Request request) {
    LegalHoldService.HoldRequest hold = parseRequest(request);
    return logOutcome(request, "place_legal_hold", holds.placeHold(request.getDatabase(), hold))
        .thenApply(
            placed ->
                Response.serializeJson(
                    201,
                    describeHold(placed.hold())
                        .put("ok", true)
                        .putPOJO("unknown_ids", placed.unknownIds())));
  }

  private CompletableFuture<Response> releaseHold(Request request) {
    String name = getNamedHold(request).name();
    return logOutcome(request, "release_legal_hold", holds.releaseHold(request.getDatabase(), name))
        .thenApply(isPurged -> Response.createOk(isPurged ? 200 : 202));
  }

  private static <T> CompletableFuture<T> logOutcome(
      Request request, String operationName, CompletableFuture<T> outcome) {
    String name = request.getSegments().getLast();
    return outcome.whenComplete(
        (_, failure) ->
            AuditLog.logEvent(
                request,
                operationName,
                failure == null
                    ? Map.of("name", name)
                    : Map.of("name", name, "status", AuditLog.getStatus(failure))));
  }

  private static LegalHoldService.HoldRequest parseRequest(Request request) {
    requireNoParameters(request);
    String name = request.getSegments().getLast();
    if (!LegalHold.NAME_PATTERN.matcher(name).matches()) {
      throw DatabaseException.createBadRequest(
          "The name of a legal hold must match " + LegalHold.NAME_PATTERN + ".");
    }
    JsonNode body = request.parseJsonObject();
    Json.requireUniqueMembers(request.getBody());
    if (!MEMBER_NAMES.containsAll(body.propertyNames())) {
      throw DatabaseException.createBadRequest(
          "A legal hold has only the members `ids`, `selector`, `partition`, `block_reads` and `reference`.");
    }
    if (body.has("ids") == (body.has("selector") || body.has("partition"))) {
      throw DatabaseException.createBadRequest(
          "A legal hold needs either `ids`, or `selector`, `partition` or both.");
    }
    if (request.getDatabase().name().startsWith("_")) {
      throw DatabaseException.createBadRequest("A system database cannot have a legal hold.");
    }
    return new LegalHoldService.HoldRequest(
        name,
        body.has("reference") ? ErasureRoutes.parseReference(body.required("reference")) : name,
        AuditLog.getUserName(request),
        ErasureRoutes.parseFlag(body, "block_reads", false),
        body.has("ids") ? parseIds(body.required("ids")) : List.of(),
        body.has("selector") ? OrderSelectors.parseSelector(body.required("selector")) : null,
        body.has("partition")
            ? parsePartition(body.required("partition"), request.getDatabase())
            : null);
  }

  private static List<String> parseIds(JsonNode array) {
    List<String> ids = ErasureRoutes.parseIds(array, MAX_ID_COUNT);
    if (!ids.stream().map(DocumentIds::encode).allMatch(IncomingRevision::isSelectable)) {
      throw DatabaseException.createBadRequest("`ids` must not name a design or local document.");
    }
    return ids;
  }

  private static Partition parsePartition(JsonNode value, DatabaseInfo database) {
    if (!value.isString() || !database.isPartitioned()) {
      throw DatabaseException.createBadRequest(
          "`partition` must be a string, and needs a partitioned database.");
    }
    return new Partition(value.stringValue());
  }

  private static void requireNoParameters(Request request) {
    if (!request.getParameters().getNames().isEmpty()) {
      throw DatabaseException.createBadRequest("`_legal_holds` takes no parameters.");
    }
  }

  private static ObjectNode describeHold(LegalHold hold) {
    HoldScope scope = hold.scope();
    int idCount = scope.decodeIdHashes().length;
    return JsonNodeFactory.instance
        .objectNode()
        .put("name", hold.name())
        .put("reference", hold.reference())
        .put("user", hold.user())
        .put("created_at", hold.createdAt())
        .put("kind", idCount > 0 ? "ids" : scope.selector() != null ? "selector" : "partition")
        .put("id_count", idCount > 0 ? Integer.valueOf(idCount) : null)
        .put("matched_count", hold.matchedCount())
        .put("block_reads", hold.blocksReads());
  }
}
