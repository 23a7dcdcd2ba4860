package io.purgedb.http.device;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.admin.AdminJson;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.query.RuleMatchReader;
import io.purgedb.http.Access;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Partition;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Serves {@code _purge_diff}, and the {@code _devices} of a partition. */
public final class DeviceRoutes {
  private static final String PATH = PartitionPaths.PREFIX + "/_devices";

  private final DeviceRegistry devices;
  private final PurgeDiffHandler purgeDiff;

  public DeviceRoutes(
      DeviceRegistry devices,
      QueryService queries,
      RuleMatchReader ruleMatches,
      DocumentService documents) {
    this.devices = devices;
    this.purgeDiff = new PurgeDiffHandler(queries, ruleMatches, documents);
  }

  public void addTo(RouteTable routes) {
    for (String prefix : PartitionPaths.ENDPOINT_PREFIXES) {
      routes.add(HttpMethod.POST, prefix + "/_purge_diff", Access.MEMBER, purgeDiff);
    }
    routes.add(HttpMethod.GET, PATH, Access.MEMBER, this::listDevices);
    routes.add(HttpMethod.POST, PATH + "/{device}/check", Access.MEMBER, this::startCheck);
    routes.add(HttpMethod.POST, PATH + "/{device}/confirmation", Access.MEMBER, this::confirmCheck);
    routes.add(HttpMethod.DELETE, PATH + "/{device}", Access.ERASER, this::removeDevice);
  }

  private CompletableFuture<Response> listDevices(Request request) {
    return devices
        .listDevices(request.getDatabase(), getPartition(request))
        .thenApply(
            list ->
                Response.serializeJson(200, AdminJson.MAPPER.valueToTree(Map.of("devices", list))));
  }

  private CompletableFuture<Response> startCheck(Request request) {
    request.requireJsonContentType();
    return devices
        .startCheck(request.getDatabase(), getPartition(request), getName(request))
        .thenApply(
            startedAt -> Response.serializeJson(201, Map.of("started_at", startedAt.toString())));
  }

  private CompletableFuture<Response> confirmCheck(Request request) {
    Instant startedAt;
    try {
      startedAt = Instant.parse(request.parseJsonObject().path("started_at").stringValue(""));
    } catch (DateTimeParseException _) {
      throw DatabaseException.createBadRequest(
          "`started_at` must be the value that the check returned.");
    }
    return devices
        .confirmCheck(request.getDatabase(), getPartition(request), getName(request), startedAt)
        .thenApply(_ -> Response.createOk(201));
  }

  private CompletableFuture<Response> removeDevice(Request request) {
    return devices
        .removeDevice(request.getDatabase(), getPartition(request), getName(request))
        .thenApply(_ -> Response.createOk(200));
  }

  private static Partition getPartition(Request request) {
    return Objects.requireNonNull(PartitionPaths.findPartition(request));
  }

  private static String getName(Request request) {
    return request.getSegments().get(PartitionPaths.countPrefixSegments(request) + 1);
  }
}
