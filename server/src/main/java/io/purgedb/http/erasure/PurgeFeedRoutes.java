package io.purgedb.http.erasure;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.coordinator.feed.PurgeFeed;
import io.purgedb.http.Access;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.model.DatabaseException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Serves {@code /{db}/_purge_consumers}. */
public final class PurgeFeedRoutes {
  private record Listing(
      List<String> consumers,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> detachedConsumers) {}

  private static final String CONSUMER_PATTERN = "/{db}/_purge_consumers/{name}";
  private static final int MAX_LIMIT = 10_000;

  private final PurgeFeed feed;

  public PurgeFeedRoutes(PurgeFeed feed) {
    this.feed = feed;
  }

  public void addTo(RouteTable routes) {
    routes.add(
        HttpMethod.GET, "/{db}/_purge_consumers", Access.DATABASE_ADMIN, this::listConsumers);
    routes.add(
        HttpMethod.PUT,
        CONSUMER_PATTERN,
        Access.DATABASE_ADMIN,
        request ->
            feed.registerConsumer(request.getDatabase(), getName(request))
                .thenApply(cursor -> Response.serializeJson(201, Map.of("cursor", cursor))));
    routes.add(HttpMethod.DELETE, CONSUMER_PATTERN, Access.DATABASE_ADMIN, this::removeConsumer);
    routes.add(
        HttpMethod.GET,
        CONSUMER_PATTERN + "/purges",
        Access.DATABASE_ADMIN,
        request -> readBatch(request, request.getParameters().findString("cursor")));
    // The cursor of many shards exceeds the URL limit of common proxies.
    routes.add(
        HttpMethod.POST,
        CONSUMER_PATTERN + "/purges",
        Access.DATABASE_ADMIN,
        request -> readBatch(request, parseCursor(request)));
    routes.add(
        HttpMethod.PUT,
        CONSUMER_PATTERN + "/checkpoint",
        Access.DATABASE_ADMIN,
        this::commitCheckpoint);
  }

  private CompletableFuture<Response> listConsumers(Request request) {
    return feed.listConsumers(request.getDatabase())
        .thenApply(
            names ->
                ErasureRoutes.createResponse(
                    new Listing(names, feed.listDetachedConsumers(request.getDatabase()))));
  }

  private CompletableFuture<Response> removeConsumer(Request request) {
    return (request.getParameters().getBoolean("destroyed", false)
            ? feed.confirmDestruction(request.getDatabase(), getName(request))
            : feed.unregisterConsumer(request.getDatabase(), getName(request)))
        .thenApply(_ -> Response.createOk(200));
  }

  private CompletableFuture<Response> readBatch(Request request, @Nullable String cursor) {
    if (cursor == null) {
      throw DatabaseException.createBadRequest("The parameter `cursor` is required.");
    }
    int limit = request.getParameters().getInt("limit", MAX_LIMIT, 1, MAX_LIMIT);
    return feed.readBatch(request.getDatabase(), getName(request), cursor, limit)
        .thenApply(ErasureRoutes::createResponse);
  }

  private static String parseCursor(Request request) {
    JsonNode cursor = request.parseJsonObject().path("cursor");
    if (!cursor.isString()) {
      throw DatabaseException.createBadRequest("`cursor` must be a string.");
    }
    return cursor.stringValue();
  }

  private CompletableFuture<Response> commitCheckpoint(Request request) {
    return feed.commitCheckpoint(request.getDatabase(), getName(request), parseCursor(request))
        .thenApply(_ -> Response.createOk(200));
  }

  private static String getName(Request request) {
    return request.getSegments().get(2);
  }
}
