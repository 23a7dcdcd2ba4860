package io.purgedb.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.Placement;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.model.DatabaseException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The routes that describe the server, and those that create, list and delete databases. */
public final class ServerRoutes {
  /** The CouchDB release whose API this server follows. Clients select features by it. */
  private static final String COUCHDB_VERSION = "3.3.1";

  private static final int DEFAULT_SHARD_COUNT = 8;

  private final MetadataService metadata;
  private final Supplier<CompletableFuture<Optional<String>>> unavailabilityReason;

  /** {@code unavailabilityReason} is empty while the node can serve. Any loop may call it. */
  public ServerRoutes(
      MetadataService metadata,
      Supplier<CompletableFuture<Optional<String>>> unavailabilityReason) {
    this.metadata = metadata;
    this.unavailabilityReason = unavailabilityReason;
  }

  public void addTo(RouteTable routes) {
    routes.add(
        HttpMethod.GET, "/", Access.USER, _ -> getMetadata().thenApply(this::describeServer));
    routes.add(
        HttpMethod.GET,
        "/_up",
        Access.PUBLIC,
        _ -> unavailabilityReason.get().thenApply(ServerRoutes::describeHealth));
    routes.add(HttpMethod.GET, "/_all_dbs", Access.SERVER_ADMIN, this::listDatabases);
    routes.add(HttpMethod.PUT, "/{name}", Access.SERVER_ADMIN, this::createDatabase);
    routes.add(HttpMethod.DELETE, "/{db}", Access.SERVER_ADMIN, this::deleteDatabase);
    routes.add(
        HttpMethod.HEAD, "/{db}", Access.MEMBER, _ -> completedFuture(Response.createOk(200)));
  }

  /** Returns the cached metadata, unless this node has none yet. */
  private CompletableFuture<ClusterMetadata> getMetadata() {
    ClusterMetadata current = metadata.getCurrent();
    return current.version() > 0 ? completedFuture(current) : metadata.readLatest();
  }

  private Response describeServer(ClusterMetadata cluster) {
    String version = ServerRoutes.class.getPackage().getImplementationVersion();
    JsonWriter writer = new JsonWriter().beginObject();
    writer.writeName("couchdb").writeString("Welcome");
    writer.writeName("version").writeString(COUCHDB_VERSION);
    writer.writeName("uuid").writeString(cluster.clusterId());
    writer.writeName("vendor").beginObject().writeName("name").writeString("PurgeDB");
    writer.writeName("version").writeString(Objects.requireNonNullElse(version, "unpackaged"));
    return Response.createJson(200, writer.endObject().endObject());
  }

  private static Response describeHealth(Optional<String> reason) {
    JsonWriter writer = new JsonWriter().beginObject();
    writer.writeName("status").writeString(reason.isEmpty() ? "ok" : "unavailable");
    reason.map(DatabaseException::createUnavailable).ifPresent(writer::writeErrorMembers);
    return Response.createJson(reason.isEmpty() ? 200 : 503, writer.endObject());
  }

  private CompletableFuture<Response> listDatabases(Request request) {
    Parameters parameters = request.getParameters();
    Comparator<String> order =
        parameters.getBoolean("descending", false)
            ? Comparator.reverseOrder()
            : Comparator.naturalOrder();
    String startKey = parameters.findJsonString("startkey", "start_key");
    String endKey = parameters.findJsonString("endkey", "end_key");
    int maxEndOrder = parameters.getBoolean("inclusive_end", true) ? 0 : -1;
    long skip = parameters.getLong("skip", 0, 0, Long.MAX_VALUE);
    long limit = parameters.getLong("limit", Long.MAX_VALUE, 0, Long.MAX_VALUE);
    return metadata
        .readLatest()
        .thenApply(
            cluster -> {
              List<String> names =
                  cluster.databases().keySet().stream()
                      .filter(name -> !RestoreRules.isStagingName(name))
                      .filter(name -> startKey == null || order.compare(name, startKey) >= 0)
                      .filter(name -> endKey == null || order.compare(name, endKey) <= maxEndOrder)
                      .sorted(order)
                      .skip(skip)
                      .limit(limit)
                      .toList();
              return Response.serializeJson(200, names);
            });
  }

  private CompletableFuture<Response> createDatabase(Request request) {
    Parameters parameters = request.getParameters();
    int shardCount = parameters.getInt("q", DEFAULT_SHARD_COUNT, 1, Integer.MAX_VALUE);
    if (parameters.getBoolean("partitioned", false)) {
      throw DatabaseException.createBadRequest("Partitioned databases are not supported.");
    }
    String name = request.getSegments().getFirst();
    return getMetadata()
        .thenCompose(
            cluster -> {
              int copyCount = Placement.getCopyCount(cluster.nodes().size());
              if (parameters.getInt("n", copyCount, 1, Integer.MAX_VALUE) != copyCount) {
                throw DatabaseException.createBadRequest(
                    "`n` must be " + copyCount + " on this cluster.");
              }
              return metadata.submit(new MetadataCommand.CreateDatabase(name, shardCount));
            })
        .thenApply(_ -> Response.createOk(201));
  }

  private CompletableFuture<Response> deleteDatabase(Request request) {
    // A client that deletes a document with an empty id sends this request.
    if (request.getParameters().findString("rev") != null
        || request.findHeader("if-match") != null) {
      throw DatabaseException.createBadRequest(
          "A database has no revision. To delete a document, add its id to the path.");
    }
    return metadata
        .submit(new MetadataCommand.DeleteDatabase(request.getDatabase().name()))
        .thenApply(_ -> Response.createOk(200));
  }
}
