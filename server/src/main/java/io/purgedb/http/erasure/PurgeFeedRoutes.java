package io.purgedb.http.erasure;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.coordinator.feed.EventCursor;
import io.purgedb.coordinator.feed.PurgeFeed;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.http.Access;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.model.DatabaseException;
import io.purgedb.selector.JsonTrees;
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

  static final String CONSUMER_PATTERN = "/{db}/_purge_consumers/{name}";
  private static final int MAX_LIMIT = 10_000;

  private final PurgeFeed feed;
  private final EventRoutes events;

  public PurgeFeedRoutes(PurgeFeed feed, QueryService queries) {
    events = new EventRoutes(feed, queries);
    this.feed = feed;
  }

  public void addTo(RouteTable routes) {
    routes.add(
        HttpMethod.GET, "/{db}/_purge_consumers", Access.DATABASE_ADMIN, this::listConsumers);
    routes.add(HttpMethod.PUT, CONSUMER_PATTERN, Access.CONSUMER, this::registerConsumer);
    events.addTo(routes);
    routes.add(HttpMethod.DELETE, CONSUMER_PATTERN, Access.DATABASE_ADMIN, this::removeConsumer);
    routes.add(
        HttpMethod.GET,
        CONSUMER_PATTERN + "/purges",
        Access.CONSUMER,
        request -> readBatch(request, request.getParameters().findString("cursor")));
    // The cursor of many shards exceeds the URL limit of common proxies.
    routes.add(
        HttpMethod.POST,
        CONSUMER_PATTERN + "/purges",
        Access.CONSUMER,
        request -> readBatch(request, getCursor(request.parseJsonObject())));
    routes.add(
        HttpMethod.PUT, CONSUMER_PATTERN + "/checkpoint", Access.CONSUMER, this::commitCheckpoint);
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

  static String getCursor(JsonNode body) {
    JsonNode cursor = body.path("cursor");
    if (!cursor.isString()) {
      throw DatabaseException.createBadRequest("`cursor` must be a string.");
    }
    return cursor.stringValue();
  }

  private CompletableFuture<Response> commitCheckpoint(Request request) {
    JsonNode body = request.parseJsonObject();
    String text = getCursor(body);
    if (!EventCursor.isEventCursor(text)) {
      return feed.commitCheckpoint(request.getDatabase(), getName(request), text)
          .thenApply(_ -> Response.createOk(200));
    }
    JsonTrees.checkMemberNames(body, List.of("cursor", "reseeded"));
    if (body.has("reseeded") && !body.path("reseeded").isBoolean()) {
      throw DatabaseException.createBadRequest("`reseeded` must be a boolean.");
    }
    EventCursor cursor = EventCursor.parse(text);
    return feed.commitCheckpoint(
            request.getDatabase(),
            getName(request),
            cursor.purges(),
            cursor.range(),
            body.path("reseeded").booleanValue(false))
        .thenApply(_ -> Response.createOk(200));
  }

  private CompletableFuture<Response> registerConsumer(Request request) {
    return request.getParameters().findString("ranges") != null
        ? events.registerConsumer(request)
        : feed.registerConsumer(request.getDatabase(), getName(request))
            .thenApply(cursor -> Response.serializeJson(201, Map.of("cursor", cursor)));
  }

  static String getName(Request request) {
    return request.getSegments().get(2);
  }
}
