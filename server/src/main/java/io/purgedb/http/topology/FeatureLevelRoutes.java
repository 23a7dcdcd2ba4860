package io.purgedb.http.topology;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.FeatureLevelService;
import io.purgedb.http.Access;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.model.DatabaseException;

/** Serves {@code /_cluster/feature_level}, described in {@code docs/guide/operations.md}. */
public final class FeatureLevelRoutes {
  private static final String PATH = "/_cluster/feature_level";

  private FeatureLevelRoutes() {}

  public static void addTo(RouteTable routes, FeatureLevelService service) {
    routes.add(
        HttpMethod.GET,
        PATH,
        Access.SERVER_ADMIN,
        _ -> service.readReport().thenApply(report -> Response.serializeJson(200, report)));
    routes.add(
        HttpMethod.POST,
        PATH + "/raise",
        Access.SERVER_ADMIN,
        request -> {
          if (!request.parseJsonObject().isEmpty()) {
            throw DatabaseException.createBadRequest("The body must be an empty object.");
          }
          return service.raiseLevel().thenApply(report -> Response.serializeJson(200, report));
        });
  }
}
