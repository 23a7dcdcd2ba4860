package io.purgedb.http;

import static io.purgedb.http.auth.Authenticator.createUnauthorized;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.ServerUuid;
import io.purgedb.model.DatabaseException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The routes that describe the server and list its databases. */
public final class ServerRoutes {
  /** The CouchDB release whose API this server follows. Clients select features by it. */
  private static final String COUCHDB_VERSION = "3.3.1";

  /** PouchDB takes the parent path of a partition for the root of its server. */
  static final List<String> ROOT_PATTERNS = List.of("/", "/{name}/_partition");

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
    for (String pattern : ROOT_PATTERNS) {
      routes.add(
          HttpMethod.GET,
          pattern,
          Access.USER,
          request -> getMetadata().thenApply(cluster -> describeServer(cluster, request)));
    }
    routes.add(
        HttpMethod.GET,
        "/_up",
        Access.PUBLIC,
        _ ->
            unavailabilityReason
                .get()
                .thenApply(reason -> metadata.findLossReason().or(() -> reason))
                .thenApply(ServerRoutes::describeHealth));
    // The answer needs every worker's loop, but no other node: a restart would repair nothing else.
    routes.add(
        HttpMethod.GET,
        "/_live",
        Access.PUBLIC,
        _ -> unavailabilityReason.get().thenApply(_ -> describeHealth(Optional.empty())));

    routes.add(HttpMethod.GET, "/_all_dbs", Access.SERVER_ADMIN, this::listDatabases);

    routes.add(
        HttpMethod.HEAD, "/{db}", Access.MEMBER, _ -> completedFuture(Response.createOk(200)));
  }

  /** Returns the cached metadata, unless this node has none yet. */
  private CompletableFuture<ClusterMetadata> getMetadata() {
    ClusterMetadata current = metadata.getCurrent();
    return current.version() > 0 ? completedFuture(current) : metadata.readLatest();
  }

  private Response describeServer(ClusterMetadata cluster, Request request) {
    String version = ServerRoutes.class.getPackage().getImplementationVersion();
    JsonWriter writer = new JsonWriter().beginObject();
    writer.writeName("couchdb").writeString("Welcome");
    writer.writeName("version").writeString(COUCHDB_VERSION);
    writer.writeName("uuid").writeString(computeUuid(cluster, request));
    writer.writeName("vendor").beginObject().writeName("name").writeString("PurgeDB");
    writer.writeName("version").writeString(Objects.requireNonNullElse(version, "unpackaged"));
    return Response.createJson(200, writer.endObject().endObject());
  }

  /** PouchDB identifies an endpoint by this uuid and the last segment of its path. */
  private static String computeUuid(ClusterMetadata cluster, Request request) {
    return ServerUuid.computeUuid(cluster) + String.join("/", request.getSegments());
  }

  /** The refusal holds the uuid, which an anonymous PouchDB client of a public database needs. */
  static Route createAnonymousRootRoute(Route root, ClusterMetadata cluster, Request request) {
    JsonWriter writer = new JsonWriter().beginObject();
    writer.writeErrorMembers(createUnauthorized("Authentication required."));
    writer.writeName("uuid").writeString(computeUuid(cluster, request));
    Response response = Response.createJson(401, writer.endObject());
    return new Route(
        root.method(),
        root.pattern(),
        Access.PUBLIC,
        root.maxBodyBytes(),
        false,
        _ -> completedFuture(response));
  }

  private static Response describeHealth(Optional<String> reason) {
    JsonWriter writer = new JsonWriter().beginObject();
    writer.writeName("status").writeString(reason.isEmpty() ? "ok" : "unavailable");
    reason.map(DatabaseException::createUnavailable).ifPresent(writer::writeErrorMembers);
    return Response.createJson(reason.isEmpty() ? 200 : 503, writer.endObject());
  }

  private CompletableFuture<Response> listDatabases(Request request) {
    Function<ClusterMetadata, List<String>> selectNames = parseNameRange(request.getParameters());
    return metadata
        .readLatest()
        .thenApply(cluster -> Response.serializeJson(200, selectNames.apply(cluster)));
  }

  /** Returns the function that lists the database names which {@code parameters} select. */
  public static Function<ClusterMetadata, List<String>> parseNameRange(Parameters parameters) {
    Comparator<String> order =
        parameters.getBoolean("descending", false)
            ? Comparator.reverseOrder()
            : Comparator.naturalOrder();
    if (parameters.findString("keys") != null) {
      throw Parameters.createError("keys", "no value; send the names to POST /_dbs_info");
    }
    KeyBounds bounds = KeyBounds.parse(parameters);
    String startKey = bounds.startKey();
    String endKey = bounds.endKey();
    int maxEndOrder = parameters.getBoolean("inclusive_end", true) ? 0 : -1;
    long skip = parameters.getLong("skip", 0, 0, Long.MAX_VALUE);
    long limit = parameters.getLong("limit", Long.MAX_VALUE, 0, Long.MAX_VALUE);
    return cluster ->
        cluster.databases().keySet().stream()
            .filter(name -> cluster.findServingDatabase(name) != null)
            .filter(name -> startKey == null || order.compare(name, startKey) >= 0)
            .filter(name -> endKey == null || order.compare(name, endKey) <= maxEndOrder)
            .sorted(order)
            .skip(skip)
            .limit(limit)
            .toList();
  }
}
