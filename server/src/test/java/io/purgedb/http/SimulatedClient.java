package io.purgedb.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.testing.Scheduler;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** Calls the handlers of a route table without a socket, so that they run in a simulation. */
public record SimulatedClient(
    Scheduler scheduler, RouteTable routes, Supplier<DatabaseInfo> database, EventLoop loop) {
  /** Exceeds the header of any response. */
  private static final int MIN_BATCH_BYTES = 1024;

  public SimulatedClient(Scheduler scheduler, RouteTable routes, Supplier<DatabaseInfo> database) {
    this(scheduler, routes, database, scheduler.createProcess("http").createLoop());
  }

  /** A whole response. */
  public record Reply(int status, JsonNode json, boolean isChunked, String text) {}

  public Reply sendGet(String uri) {
    return sendRequest(HttpMethod.GET, uri, "");
  }

  public Reply sendPost(String uri, String body) {
    return sendRequest(HttpMethod.POST, uri, body);
  }

  public Reply sendPut(String uri, String body) {
    return sendRequest(HttpMethod.PUT, uri, body);
  }

  public Reply sendDelete(String uri) {
    return sendRequest(HttpMethod.DELETE, uri, "");
  }

  /** Runs {@code action} when the first batch is rendered, and before any other is read. */
  public Reply sendPostWithPause(String uri, String body, Runnable action) {
    return sendRequest(HttpMethod.POST, uri, body, action);
  }

  private Reply sendRequest(HttpMethod method, String uri, String body) {
    return sendRequest(method, uri, body, null);
  }

  private Reply sendRequest(HttpMethod method, String uri, String body, Runnable pauseAction) {
    HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, uri);
    head.headers().set("Content-Type", Response.JSON_CONTENT_TYPE);
    Request request = new Request(head, null);
    request.database = database.get();
    request.isAdmin = true;
    request.resources =
        new RequestResources(
            loop,
            WorkClass.QUERY,
            MemoryPool.REQUEST,
            new RequestSlots(1, "requests"),
            new BatchSizeEstimates());
    request.body = body.getBytes(UTF_8);
    Route route = routes.find(method, request.getSegments());
    Response response =
        scheduler.await(
            CompletableFuture.completedFuture(request)
                .thenCompose(
                    _ -> {
                      RouteParameters.checkQuery(route, request.getParameters());
                      return route.handler().handle(request);
                    })
                .exceptionally(
                    failure ->
                        Response.createError(
                            (DatabaseException) DatabaseException.unwrap(failure))));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(response.body, 0, response.bodySizeBytes);
    for (boolean hasMore = response.source != null; hasMore; ) {
      byte[] chunk = scheduler.await(response.source.readChunk());
      bytes.writeBytes(chunk);
      hasMore = chunk.length > 0;
      if (pauseAction != null && bytes.size() > MIN_BATCH_BYTES) {
        pauseAction.run();
        pauseAction = null;
      }
    }
    request.getResources().releaseAll();
    return new Reply(
        response.status,
        Json.parse(bytes.toByteArray()),
        response.source != null,
        bytes.toString(UTF_8));
  }
}
