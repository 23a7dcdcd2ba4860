package io.purgedb.http.topology;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.ClusterSettings;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.http.Access;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** Serves {@code /_cluster/settings}, described in {@code docs/reference/configuration.md}. */
public final class SettingsRoutes {
  private static final String PATH = "/_cluster/settings";

  private SettingsRoutes() {}

  public static void addTo(RouteTable routes, MetadataService metadata) {
    routes.add(
        HttpMethod.GET,
        PATH,
        Access.SERVER_ADMIN,
        _ -> metadata.readLatest().thenApply(SettingsRoutes::describeSettings));
    routes.add(
        HttpMethod.POST,
        PATH,
        Access.SERVER_ADMIN,
        request -> {
          JsonNode changes = request.parseJsonObject();
          return metadata
              .readLatest()
              .thenCompose(state -> applyChanges(metadata, state, changes))
              .thenApply(SettingsRoutes::describeSettings);
        });
  }

  /** Validates all of {@code changes} before it stores the first. */
  private static CompletableFuture<ClusterMetadata> applyChanges(
      MetadataService metadata, ClusterMetadata state, JsonNode changes) {
    List<MetadataCommand> commands =
        changes
            .propertyStream()
            .map(
                change ->
                    ClusterSettings.createCommand(
                        state, change.getKey(), change.getValue().toString()))
            .toList();
    CompletableFuture<ClusterMetadata> result = CompletableFuture.completedFuture(state);
    for (MetadataCommand command : commands) {
      result = result.thenCompose(_ -> metadata.submit(command));
    }
    return result;
  }

  private static Response describeSettings(ClusterMetadata state) {
    return Response.serializeJson(200, ClusterSettings.listValues(state));
  }
}
