package io.purgedb.bench.couchdb;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Creates the database and its text index, and waits until the endpoints serve them. */
final class DatabaseSetup {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration NOT_FOUND_TIMEOUT = Duration.ofSeconds(10);

  private final HttpClient client;

  private DatabaseSetup(HttpClient client) {
    this.client = client;
  }

  /** Creates no index if {@code designDocument} is null. */
  static void prepareDatabase(
      List<Endpoint> endpoints,
      SSLContext tlsContext,
      int shardCount,
      boolean isPartitioned,
      @Nullable String designDocument)
      throws IOException, InterruptedException {
    String creationQuery = "?q=" + shardCount + (isPartitioned ? "&partitioned=true" : "");
    try (HttpClient client = createClient(tlsContext)) {
      DatabaseSetup setup = new DatabaseSetup(client);
      List<Endpoint> reachable = endpoints.stream().filter(setup::isReachable).toList();
      if (reachable.isEmpty()) {
        throw new IOException("no URL is reachable; first: " + endpoints.getFirst().databaseUrl());
      }
      setup.awaitStatus(reachable.getFirst(), "PUT", creationQuery, "", Set.of(201, 202, 412));
      if (designDocument != null) {
        setup.awaitStatus(
            reachable.getFirst(), "PUT", "/_design/search", designDocument, Set.of(201, 202, 409));
      }
      String probePath =
          designDocument != null ? RequestEncoder.QUERY_PATH + "?q=probe&limit=1" : "";
      for (Endpoint endpoint : reachable) {
        setup.awaitStatus(endpoint, "GET", probePath, "", Set.of(200));
      }
    }
  }

  static HttpClient createClient(SSLContext tlsContext) {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .sslContext(tlsContext)
        .connectTimeout(Duration.ofSeconds(5))
        .build();
  }

  private boolean isReachable(Endpoint endpoint) {
    HttpRequest request =
        createRequest(endpoint, "GET", "/probe", "").timeout(Duration.ofSeconds(10)).build();
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.discarding())
        .handle((_, failure) -> failure == null)
        .join();
  }

  /** Retries a 5xx, and a 404 from a node that has not yet learned of the database or index. */
  private void awaitStatus(
      Endpoint endpoint, String method, String path, String body, Set<Integer> expectedStatuses)
      throws IOException, InterruptedException {
    HttpRequest request = createRequest(endpoint, method, path, body).timeout(TIMEOUT).build();
    long startNanos = System.nanoTime();
    while (true) {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      int status = response.statusCode();
      if (expectedStatuses.contains(status)) {
        return;
      }
      Duration timeout =
          status >= 500 ? TIMEOUT : status == 404 ? NOT_FOUND_TIMEOUT : Duration.ZERO;
      if (System.nanoTime() - startNanos >= timeout.toNanos()) {
        throw new IOException(
            "%s %s answered %d %s%s"
                .formatted(
                    method, request.uri(), status, response.body().strip(), getHint(status, path)));
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private static String getHint(int status, String path) {
    if (status == 401) {
      return "; set PURGEDB_ADMIN_USER and PURGEDB_ADMIN_PASSWORD";
    }
    return path.startsWith(RequestEncoder.QUERY_PATH)
        ? "; use --no-queries if the server has no full-text search"
        : "";
  }

  static HttpRequest.Builder createRequest(
      Endpoint endpoint, String method, String path, String body) {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create(endpoint.databaseUrl() + path))
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    String authorization = endpoint.authorization();
    return authorization == null ? builder : builder.header("Authorization", authorization);
  }
}
