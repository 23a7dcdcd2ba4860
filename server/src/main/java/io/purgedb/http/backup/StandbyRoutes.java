package io.purgedb.http.backup;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.admin.AdminJson;
import io.purgedb.http.Access;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.Route;
import io.purgedb.http.RouteTable;
import io.purgedb.model.DatabaseException;
import io.purgedb.selector.JsonTrees;
import io.purgedb.standby.LinkStatus;
import io.purgedb.standby.Resolution;
import io.purgedb.standby.StandbyService;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Serves {@code /_standbys}, described in {@code docs/guide/standby.md}. */
public record StandbyRoutes(StandbyService standbys) {
  public static final String PATH = "/_standbys";
  public static final String MESSAGE_PATH = PATH + "/message";

  public record StatusList(List<LinkStatus> standbys) {}

  public void addTo(RouteTable routes) {
    routes.add(
        HttpMethod.GET,
        PATH,
        Access.METRICS,
        _ ->
            standbys
                .listStatuses()
                .thenApply(
                    statuses ->
                        Response.create(
                            200,
                            "application/json",
                            AdminJson.MAPPER.writeValueAsBytes(new StatusList(statuses)))));
    routes.add(
        new Route(
            HttpMethod.PUT,
            MESSAGE_PATH,
            Access.SERVER_ADMIN,
            BackupProtocol.MAX_BODY_BYTES,
            false,
            request ->
                standbys
                    .getResponder()
                    .answerMessage(request.getBody())
                    .thenApply(
                        bytes -> Response.create(200, BackupRoutes.BINARY_CONTENT_TYPE, bytes))));
    addCommand(routes, "add", (name, _) -> standbys.addStandby(name));
    addCommand(routes, "remove", (name, _) -> standbys.removeStandby(name));
    addCommand(
        routes,
        "force_remove",
        (name, request) ->
            standbys.detachDatabase(
                name, request.getParameters().getBoolean("confirm_erasure", false)));
    addCommand(routes, "promote", (name, _) -> standbys.promoteStandby(name));
    addCommand(
        routes,
        "force_promote",
        (name, request) -> standbys.forcePromotion(name, parseConfirmedTime(request)));
    routes.add(
        HttpMethod.PUT,
        PATH + "/rejoin",
        Access.SERVER_ADMIN,
        request ->
            standbys
                .resolveHandover(getDatabaseName(request), parseResolution(request))
                .thenApply(
                    causes ->
                        Response.serializeJson(
                            200, Map.of("unresolved", causes.keySet(), "causes", causes))));
  }

  private static void addCommand(
      RouteTable routes, String name, BiFunction<String, Request, CompletableFuture<?>> command) {
    routes.add(
        HttpMethod.PUT,
        PATH + "/" + name,
        Access.SERVER_ADMIN,
        request ->
            command
                .apply(getDatabaseName(request), request)
                .thenApply(_ -> Response.createOk(200)));
  }

  private static String getDatabaseName(Request request) {
    String name = request.getParameters().findString("db");
    if (name == null) {
      throw DatabaseException.createBadRequest("The parameter `db` is required.");
    }
    return name;
  }

  private static @Nullable Instant parseConfirmedTime(Request request) {
    String text = request.getParameters().findString("confirm_time");
    try {
      return text == null ? null : Instant.parse(text);
    } catch (DateTimeException malformed) {
      throw DatabaseException.createBadRequest("`confirm_time` must be an ISO 8601 time.");
    }
  }

  private static Resolution parseResolution(Request request) {
    JsonNode body = request.parseJsonObject();
    JsonTrees.checkMemberNames(body, List.of("keep"));
    JsonNode keep = body.path("keep");
    if (!keep.isMissingNode()
        && !(keep.isArray() && keep.valueStream().allMatch(JsonNode::isString))) {
      throw DatabaseException.createBadRequest("`keep` must be an array of ids.");
    }
    return new Resolution(
        keep.valueStream().map(JsonNode::asString).collect(Collectors.toSet()),
        request.getParameters().getBoolean("drop_unresolved", false));
  }
}
