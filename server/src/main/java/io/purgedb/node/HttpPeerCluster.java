package io.purgedb.node;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.http.Json;
import io.purgedb.http.backup.StandbyRoutes;
import io.purgedb.model.DatabaseException;
import io.purgedb.standby.PeerCluster;
import java.io.File;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/** Sends every message to one node of the peer cluster, until that fails. Thread-safe. */
final class HttpPeerCluster implements PeerCluster {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  private final List<URI> uris;
  private final String authorization;
  private final HttpClient client;
  private final AtomicInteger failureCount = new AtomicInteger();

  private HttpPeerCluster(PeerClusterConfig config, Path directory) {
    uris =
        config.urls().stream()
            .map(url -> URI.create(url).resolve(StandbyRoutes.MESSAGE_PATH))
            .toList();
    authorization =
        HttpClients.formatAuthorization(
            config.user(),
            SecretFiles.readSecret(
                "peer_cluster.password_file", directory.resolve(config.passwordFile())));
    File caFile = config.caFile().isEmpty() ? null : directory.resolve(config.caFile()).toFile();
    client =
        HttpClients.createBuilder()
            .connectTimeout(CONNECT_TIMEOUT)
            .sslContext(HttpClients.createTlsContext("peer_cluster.ca_file", caFile))
            .build();
  }

  /** {@code directory} is that of {@code node.yaml}. */
  static PeerCluster createForNode(NodeConfig config, Path directory) {
    List<String> urls = config.peerCluster().urls();
    if (!config.security().allowPlaintext()
        && !urls.stream()
            .allMatch(
                url -> url.matches("https:.*|http://(localhost|127\\.[0-9.]+|\\[::1])(:.*|/?)"))) {
      throw new ConfigException(
          "peer_cluster.urls needs https beyond loopback, or security.allow_plaintext");
    }
    return urls.isEmpty()
        ? (_, _) ->
            failedFuture(
                DatabaseException.createConflict(
                    "Node " + config.nodeId() + " has no peer_cluster in its node.yaml."))
        : new HttpPeerCluster(config.peerCluster(), directory);
  }

  @Override
  public CompletableFuture<byte[]> sendMessage(byte[] message, Duration timeout) {
    int startCount = failureCount.get();
    URI uri = uris.get(Math.floorMod(startCount, uris.size()));
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .timeout(timeout)
            .header("Authorization", authorization)
            .header("Content-Type", "application/octet-stream")
            .header("Accept", "application/json")
            .PUT(HttpRequest.BodyPublishers.ofByteArray(message))
            .build();
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
        // The timeout of the request ends with the response's head.
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .handle(
            (response, failure) -> {
              if (failure == null && response.statusCode() == 200) {
                return response.body();
              }
              DatabaseException error =
                  failure == null
                      ? parseError(response)
                      : DatabaseException.createUnavailable(
                          "No response from the peer %s: %s."
                              .formatted(uri.getAuthority(), DatabaseException.unwrap(failure)));
              if (error.getStatus() >= 500) {
                failureCount.compareAndSet(startCount, startCount + 1);
              }
              throw error;
            });
  }

  /** Returns status 503 or 409, because the operator's request is not what the peer refused. */
  private static DatabaseException parseError(HttpResponse<byte[]> response) {
    int status = response.statusCode();
    String prefix = "The peer cluster answered " + status;
    if (!response.headers().firstValue("Content-Type").orElse("").contains("json")) {
      return DatabaseException.createUnavailable(prefix + ".");
    }
    JsonNode body = Json.parse(response.body());
    return new DatabaseException(
        status >= 500 || status == 429 ? 503 : 409,
        body.path("error").asString(),
        prefix + ": " + body.path("reason").asString());
  }
}
