package io.purgedb.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.runtime.scheduler.WorkClass;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;

/** A server with routes whose responses and chunks the test completes. */
abstract class HttpServerTestBase {
  static final int MAX_BODY_BYTES = 200_000;
  static final String CHUNKED = "Transfer-Encoding: chunked";
  static final String GZIP = "Content-Encoding: gzip";

  final BlockingQueue<CompletableFuture<Response>> pendingResponses = new LinkedBlockingQueue<>();
  final BlockingQueue<CompletableFuture<byte[]>> pendingChunks = new LinkedBlockingQueue<>();
  final BlockingQueue<BodySource> uploads = new LinkedBlockingQueue<>();
  final AtomicInteger endlessChunkCount = new AtomicInteger();
  final CountDownLatch sourceClosed = new CountDownLatch(1);
  TestServer server;

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  TestConnection startServer(HttpLimits limits) throws IOException {
    RouteTable routes = new RouteTable();
    Handler echo =
        request -> completedFuture(Response.create(200, "text/plain", request.getBody()));
    Handler upload =
        request -> {
          uploads.add(request.getBodySource());
          return addPendingFuture(pendingResponses);
        };
    routes.add(new Route(PUT, "/echo", Access.PUBLIC, MAX_BODY_BYTES, false, echo));
    routes.add(new Route(PUT, "/upload", Access.USER, MAX_BODY_BYTES, true, upload));
    routes.add(GET, "/pending", Access.USER, _ -> addPendingFuture(pendingResponses));
    routes.add(
        GET, "/defect", Access.USER, _ -> failedFuture(new IllegalStateException("content")));
    routes.add(
        GET,
        "/segments/{value}",
        Access.USER,
        request -> completedFuture(Response.serializeJson(200, request.getSegments())));
    routes.add(
        GET, "/stream", Access.PUBLIC, _ -> createStream(() -> addPendingFuture(pendingChunks)));
    routes.add(GET, "/endless", Access.USER, _ -> createStream(this::readEndlessChunk));
    routes.add(
        new Route(
            GET,
            "/query",
            Access.USER,
            0,
            false,
            _ -> createStream(this::readEndlessChunk),
            WorkClass.QUERY));
    server = new TestServer(routes, new InMemoryMetadataService(1), limits);
    return server.connect();
  }

  CompletableFuture<byte[]> readEndlessChunk() {
    endlessChunkCount.incrementAndGet();
    return completedFuture(new byte[64 << 10]);
  }

  CompletableFuture<Response> createStream(BodySource chunks) {
    BodySource source =
        new BodySource() {
          @Override
          public CompletableFuture<byte[]> readChunk() {
            return chunks.readChunk();
          }

          @Override
          public void close() {
            sourceClosed.countDown();
          }
        };
    return completedFuture(Response.createStream(200, "text/plain", source));
  }

  static <T> CompletableFuture<T> addPendingFuture(BlockingQueue<CompletableFuture<T>> queue) {
    CompletableFuture<T> future = new CompletableFuture<>();
    queue.add(future);
    return future;
  }

  static byte[] compressBytes(byte[] bytes) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(compressed)) {
      output.write(bytes);
    }
    return compressed.toByteArray();
  }
}
