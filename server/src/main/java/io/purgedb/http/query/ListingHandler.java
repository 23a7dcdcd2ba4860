package io.purgedb.http.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.http.Access;
import io.purgedb.http.Handler;
import io.purgedb.http.Json;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.ResultSequence;
import io.purgedb.http.RouteParameters;
import io.purgedb.http.RouteTable;
import io.purgedb.model.DatabaseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** An endpoint that lists rows by key, and that also answers several queries in one request. */
interface ListingHandler extends Handler {
  int MAX_QUERY_COUNT = 1000;

  /** Throws status 400 for invalid {@code parameters}, or returns what starts the query. */
  Supplier<CompletableFuture<Response>> prepareQuery(Request request, Parameters parameters);

  @Override
  default CompletableFuture<Response> handle(Request request) {
    return prepareQuery(request, QueryParameters.read(request, RouteParameters.DOCUMENT_LIST))
        .get();
  }

  /** Adds the routes of {@code pattern} and of its {@code queries}. */
  default void addTo(RouteTable routes, String pattern) {
    routes.add(HttpMethod.GET, pattern, Access.MEMBER, this);
    routes.add(HttpMethod.POST, pattern, Access.MEMBER, QueryParameters.offloadLargeRequests(this));
    routes.add(
        HttpMethod.POST,
        pattern + "/queries",
        Access.MEMBER,
        QueryParameters.offloadLargeRequests(this::answerQueries));
  }

  private CompletableFuture<Response> answerQueries(Request request) {
    JsonNode body = request.parseJsonObject();
    RouteParameters.checkNames(Set.copyOf(body.propertyNames()), Set.of("queries"));
    JsonNode elements = body.path("queries");
    if (!elements.isArray() || elements.size() > MAX_QUERY_COUNT) {
      throw DatabaseException.createBadRequest(
          "`queries` must be an array of at most " + MAX_QUERY_COUNT + " objects.");
    }
    List<Supplier<CompletableFuture<Response>>> queries = new ArrayList<>();
    for (JsonNode element : elements) {
      Map<String, String> values =
          QueryParameters.readBody(Json.serialize(element), RouteParameters.DOCUMENT_LIST);
      queries.add(prepareQuery(request, request.getParameters().withOverrides(values)));
    }
    return completedFuture(
        Response.createStream(
            200, Response.JSON_CONTENT_TYPE, new ResultSequence(queries.iterator())));
  }
}
