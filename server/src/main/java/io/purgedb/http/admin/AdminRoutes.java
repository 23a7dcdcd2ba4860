package io.purgedb.http.admin;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.admin.AcceptedLoss;
import io.purgedb.admin.AdminJson;
import io.purgedb.admin.AdminService;
import io.purgedb.admin.CheckpointFilter;
import io.purgedb.admin.CheckpointListing;
import io.purgedb.admin.ClusterStatus;
import io.purgedb.admin.ExpiryResult;
import io.purgedb.admin.LossResult;
import io.purgedb.admin.StopSafety;
import io.purgedb.admin.VerifyResult;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.load.ClusterLoad;
import io.purgedb.http.Access;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.model.DatabaseException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The routes of {@link AdminService}. Every argument is a query parameter. */
public final class AdminRoutes {
  private static final List<String> FILTER_NAMES =
      List.of("database", "shard", "node", "consumer", "consumer_node");

  private final AdminService service;
  private final Supplier<ClusterLoad> getLoad;

  public AdminRoutes(AdminService service, Supplier<ClusterLoad> getLoad) {
    this.getLoad = getLoad;
    this.service = service;
  }

  public void addTo(RouteTable routes) {
    for (String prefix : PartitionPaths.ENDPOINT_PREFIXES) {
      routes.add(
          HttpMethod.GET,
          prefix + "/_routing",
          Access.MEMBER,
          request ->
              CompletableFuture.completedFuture(
                  Response.serializeJson(200, service.describeRouting(request.getDatabase()))));
    }
    addRoute(
        routes,
        HttpMethod.GET,
        "/_cluster/status",
        _ -> service.collectReport(report -> ClusterStatus.createWithLoad(report, getLoad.get())));
    addRoute(routes, HttpMethod.GET, "/_cluster/checkpoints", this::listCheckpoints);
    addRoute(routes, HttpMethod.POST, "/_cluster/checkpoints/expire", this::expireCheckpoints);
    addRoute(routes, HttpMethod.GET, "/_cluster/safe_to_stop", this::checkStopSafety);
    addRoute(routes, HttpMethod.POST, "/_cluster/declare_lost", this::declareLost);
    addRoute(routes, HttpMethod.POST, "/_cluster/accept_loss", this::acceptLoss);
    addRoute(
        routes,
        HttpMethod.POST,
        "/{db}/_verify",
        request -> verifyCopy(request, request.getDatabase()));
    addRoute(
        routes,
        HttpMethod.POST,
        "/_cluster/_verify",
        request ->
            verifyCopy(
                request,
                service.getListedDatabase(request.getParameters().findString("database"))));
    addRoute(
        routes,
        HttpMethod.GET,
        "/_membership",
        _ -> service.collectReport(CouchDbReports::describeMembership));
    addRoute(routes, HttpMethod.GET, "/_active_tasks", _ -> listTasks());
    addRoute(routes, HttpMethod.DELETE, "/_active_tasks/{id}", this::cancelQuery);
  }

  private CompletableFuture<List<Map<String, Object>>> listTasks() {
    return service
        .collectReport(Function.identity())
        .thenCombine(
            service.listSlowQueries(),
            (report, queries) ->
                service.runInBackground(() -> CouchDbReports.describeTasks(report, queries)))
        .thenCompose(Function.identity());
  }

  private CompletableFuture<Map<String, Boolean>> cancelQuery(Request request) {
    Matcher matcher = CouchDbReports.QUERY_ID_PATTERN.matcher(request.getSegments().getLast());
    if (!matcher.matches()) {
      throw DatabaseException.createBadRequest(
          "The path must end with the `id` of a task of type `query`.");
    }
    return service
        .cancelQuery(Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2)))
        .thenApply(_ -> Map.of("ok", true));
  }

  private void addRoute(
      RouteTable routes,
      HttpMethod method,
      String pattern,
      Function<Request, CompletableFuture<?>> action) {
    routes.add(
        method,
        pattern,
        Access.SERVER_ADMIN,
        request -> {
          if (method.equals(HttpMethod.POST)) {
            // A form on another site cannot send this type with the browser's credentials.
            request.requireJsonContentType();
            if (request.getBody().length > 0 && !request.parseJsonObject().isEmpty()) {
              throw DatabaseException.createBadRequest(
                  "This endpoint takes query parameters, and no body.");
            }
          }
          return action
              .apply(request)
              .thenCompose(
                  value -> service.runInBackground(() -> AdminJson.MAPPER.writeValueAsBytes(value)))
              .thenApply(json -> Response.createJson(200, new JsonWriter().writeRawValue(json)));
        });
  }

  private CompletableFuture<CheckpointListing> listCheckpoints(Request request) {
    boolean includesRows = !request.getParameters().getBoolean("summary_only", false);
    return service
        .listCheckpoints(parseFilter(request.getParameters()))
        .thenApply(
            listing ->
                includesRows
                    ? listing
                    : new CheckpointListing(
                        listing.summary(), List.of(), listing.unreachableNodes()));
  }

  private CompletableFuture<ExpiryResult> expireCheckpoints(Request request) {
    checkParameterNames(request, FILTER_NAMES);
    return service.expireCheckpoints(parseFilter(request.getParameters()));
  }

  private CompletableFuture<StopSafety> checkStopSafety(Request request) {
    checkParameterNames(request, List.of("nodes"));
    String nodes = request.getParameters().findString("nodes");
    if (nodes == null || nodes.length() > 4096 || !nodes.matches("[0-9]{1,9}(,[0-9]{1,9})*+")) {
      throw Parameters.createError("nodes", "node ids, separated by commas");
    }
    return service.checkStopSafety(Stream.of(nodes.split(",")).map(Integer::valueOf).toList());
  }

  private CompletableFuture<LossResult> declareLost(Request request) {
    checkParameterNames(request, List.of("node", "accept_loss", "confirm_stopped"));
    Parameters parameters = request.getParameters();
    return service.declareLost(
        getInteger(parameters, "node", Integer.MAX_VALUE),
        parameters.getBoolean("accept_loss", false),
        parameters.getBoolean("confirm_stopped", false));
  }

  private CompletableFuture<AcceptedLoss> acceptLoss(Request request) {
    checkParameterNames(
        request, List.of("database", "metadata_from", "dry_run", "confirm_stopped"));
    Parameters parameters = request.getParameters();
    String database = parameters.findString("database");
    Integer sourceNodeId = findInteger(parameters, "metadata_from");
    boolean isDryRun = parameters.getBoolean("dry_run", false);
    if (database != null && sourceNodeId != null) {
      throw DatabaseException.createBadRequest(
          "`database` and `metadata_from` exclude each other.");
    }
    return sourceNodeId == null
        ? service.acceptLoss(database, isDryRun, parameters.getBoolean("confirm_stopped", false))
        : service.selectMetadata(sourceNodeId, isDryRun);
  }

  /** A misspelled or repeated parameter must not change the scope of a request. */
  private static void checkParameterNames(Request request, List<String> names) {
    request.requireUniqueParameters();
    if (!names.containsAll(request.getParameters().getNames())) {
      throw DatabaseException.createBadRequest("The only parameters are " + names + ".");
    }
  }

  private CompletableFuture<VerifyResult> verifyCopy(Request request, DatabaseInfo database) {
    Parameters parameters = request.getParameters();
    int shardIndex = getInteger(parameters, "shard", database.getShardCount() - 1);
    int nodeId = getInteger(parameters, "node", Integer.MAX_VALUE);
    long cursor = parameters.getLong("cursor", 0, 0, Long.MAX_VALUE);
    int runId = parameters.getInt("run", 0, 0, Integer.MAX_VALUE);
    return parameters.getBoolean("quick", false)
        ? service.verifyCopyDigests(database, shardIndex, nodeId, cursor, runId)
        : service.verifyCopy(database, shardIndex, nodeId, cursor, runId);
  }

  private static CheckpointFilter parseFilter(Parameters parameters) {
    return new CheckpointFilter(
        parameters.findString("database"),
        findInteger(parameters, "shard"),
        findInteger(parameters, "node"),
        parameters.findString("consumer"),
        findInteger(parameters, "consumer_node"));
  }

  private static @Nullable Integer findInteger(Parameters parameters, String name) {
    return parameters.findString(name) == null
        ? null
        : getInteger(parameters, name, Integer.MAX_VALUE);
  }

  private static int getInteger(Parameters parameters, String name, int maximum) {
    if (parameters.findString(name) == null) {
      throw Parameters.createError(name, "an integer from 0 to " + maximum);
    }
    return parameters.getInt(name, 0, 0, maximum);
  }
}
