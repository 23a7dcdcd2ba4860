package io.purgedb.http.topology;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.CopyShares;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.Move;
import io.purgedb.cluster.MovePlanner;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.http.Access;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.model.DatabaseException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** {@code GET} and {@code POST /_cluster/nodes}, described in {@code docs/guide/topology.md}. */
public final class TopologyRoutes {
  private static final String PATH = "/_cluster/nodes";

  private final MetadataService metadata;

  private final Function<List<Integer>, CompletableFuture<?>> lossCheck;
  private final Function<ChangeNodes, CompletableFuture<ClusterMetadata>> submitChange;

  /** {@code lossCheck} fails if the loss of the given nodes may remove a saved change. */
  public TopologyRoutes(
      MetadataService metadata,
      Function<List<Integer>, CompletableFuture<?>> lossCheck,
      Function<ChangeNodes, CompletableFuture<ClusterMetadata>> submitChange) {
    this.submitChange = submitChange;
    this.lossCheck = lossCheck;
    this.metadata = metadata;
  }

  public void addTo(RouteTable routes) {
    routes.add(
        HttpMethod.GET,
        PATH,
        Access.SERVER_ADMIN,
        _ -> metadata.readLatest().thenApply(state -> describeTopology(200, state)));
    routes.add(HttpMethod.POST, PATH, Access.SERVER_ADMIN, this::changeNodes);
    routes.add(HttpMethod.POST, PATH + "/share", Access.SERVER_ADMIN, this::setShare);
  }

  private CompletableFuture<Response> setShare(Request request) {
    JsonNode body = request.parseJsonObject();
    checkMemberNames(body, List.of("node", "percent"));
    int nodeId = parseInteger(body.path("node"), "`node`");
    int percent = parseInteger(body.path("percent"), "`percent`");
    return metadata
        .readLatest()
        .thenCompose(state -> metadata.submit(CopyShares.createCommand(state, nodeId, percent)))
        .thenCompose(_ -> submitChange.apply(new ChangeNodes(List.of(), List.of(), false)))
        .thenApply(state -> describeTopology(202, state));
  }

  private CompletableFuture<Response> changeNodes(Request request) {

    JsonNode body = request.parseJsonObject();
    checkMemberNames(body, List.of("add", "remove", "lost", "accept_loss"));
    boolean acceptsLoss = parseBoolean(body, "accept_loss");
    ChangeNodes command =
        new ChangeNodes(
            getElements(body, "add").stream().map(TopologyRoutes::parseNode).toList(),
            getElements(body, "remove").stream()
                .map(id -> parseInteger(id, "A node id in `remove`"))
                .toList(),
            parseBoolean(body, "lost"));
    CompletableFuture<?> check =
        command.isLost() && !acceptsLoss
            ? lossCheck.apply(command.removedNodeIds())
            : CompletableFuture.completedFuture(null);
    return check
        .thenCompose(_ -> submitChange.apply(command))
        .thenApply(state -> describeTopology(202, state));
  }

  private static boolean parseBoolean(JsonNode body, String name) {
    if (body.has(name) && !body.get(name).isBoolean()) {
      throw DatabaseException.createBadRequest("`" + name + "` must be true or false.");
    }
    return body.path(name).asBoolean(false);
  }

  private static NodeInfo parseNode(JsonNode node) {
    checkMemberNames(node, List.of("id", "host", "port", "zone"));
    if (!node.path("host").isString() || (node.has("zone") && !node.get("zone").isString())) {
      throw DatabaseException.createBadRequest(
          "A node in `add` needs a string `host`, and may have a string `zone`.");
    }
    return new NodeInfo(
        parseInteger(node.path("id"), "`id`"),
        node.path("zone").asString(""),
        node.path("host").asString(),
        parseInteger(node.path("port"), "`port`"),
        false);
  }

  private static List<JsonNode> getElements(JsonNode body, String name) {
    if (body.has(name) && !body.get(name).isArray()) {
      throw DatabaseException.createBadRequest("`" + name + "` must be an array.");
    }
    return List.copyOf(body.path(name).values());
  }

  private static int parseInteger(JsonNode value, String subject) {
    if (!value.isInt() || value.intValue() < 0) {
      throw DatabaseException.createBadRequest(subject + " must be a non-negative integer.");
    }
    return value.intValue();
  }

  private static void checkMemberNames(JsonNode object, List<String> permittedNames) {
    if (!permittedNames.containsAll(object.propertyNames())) {
      throw DatabaseException.createBadRequest("The permitted members are " + permittedNames + ".");
    }
  }

  private static Response describeTopology(int status, ClusterMetadata state) {
    boolean isStable = state.isTopologyStable();
    JsonWriter writer = new JsonWriter().beginObject();
    writer.writeName("stable").writeBoolean(isStable);
    writer
        .writeName("queued_moves")
        .writeNumber(isStable ? 0 : MovePlanner.planMoves(state).size());
    Map<Integer, Integer> copyCounts = new HashMap<>();
    writer.writeName("moves").beginArray();
    for (DatabaseInfo database : state.databases().values()) {
      database.placement().forEach(ids -> ids.forEach(id -> copyCounts.merge(id, 1, Integer::sum)));
      for (Move move : database.moves().values()) {
        writer.beginObject().writeName("db").writeString(database.name());
        writer.writeName("shard").writeNumber(move.shardIndex());
        writer.writeName("from").writeNumber(move.sourceNodeId());
        writer.writeName("to").writeNumber(move.targetNodeId());
        writer
            .writeName("phase")
            .writeString(move.isCutOver() ? "handover" : "pre_copy")
            .endObject();
      }
    }
    writer.endArray().writeName("nodes").beginArray();
    for (NodeInfo node : state.nodes().values()) {
      writer.beginObject().writeName("id").writeNumber(node.id());
      writer.writeName("host").writeString(node.host());
      writer.writeName("port").writeNumber(node.port());
      writer.writeName("zone").writeString(node.zone());
      writer.writeName("state").writeString(node.state().name().toLowerCase(Locale.ROOT));
      writer.writeName("voter").writeBoolean(node.isVoter());
      writer.writeName("share_percent").writeNumber(CopyShares.getPercent(state, node.id()));
      writer.writeName("copies").writeNumber(copyCounts.getOrDefault(node.id(), 0)).endObject();
    }
    return Response.createJson(status, writer.endArray().endObject());
  }
}
