package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.http.Json;
import io.purgedb.model.DatabaseException;
import io.purgedb.node.HttpClients;
import io.purgedb.selector.JsonTrees;
import io.purgedb.transfer.ApiException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The authenticated HTTP client of the commands. Thread-safe. A path starts with a slash, is
 * already percent-encoded, and may have a query. A status above 299 throws {@link ApiException}.
 */
final class ApiClient implements AutoCloseable {
  /** Parses responses, to which the limits of a request do not apply. */
  static final JsonMapper MAPPER =
      new JsonMapper(
          JsonFactory.builder().streamReadConstraints(JsonTrees.UNLIMITED_LENGTHS).build());

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(10);
  private static final int MAX_ERROR_BYTES = 64 << 10;

  private final List<URI> baseUris;
  private final Duration responseTimeout;
  private final AtomicInteger uriIndex = new AtomicInteger();
  private final String authorization;
  private final HttpClient client;

  ApiClient(URI baseUri, String user, String password, SSLContext tlsContext) {
    this(List.of(baseUri), RESPONSE_TIMEOUT, user, password, tlsContext);
  }

  /**
   * A request without a response is sent to the next of {@code baseUris}, so with several it must
   * be idempotent.
   */
  ApiClient(
      List<URI> baseUris,
      Duration responseTimeout,
      String user,
      String password,
      SSLContext tlsContext) {
    this.baseUris = baseUris;
    this.responseTimeout = responseTimeout;
    client =
        HttpClients.createBuilder().connectTimeout(CONNECT_TIMEOUT).sslContext(tlsContext).build();
    this.authorization = HttpClients.formatAuthorization(user, password);
  }

  /** Percent-encodes one path segment or query value. */
  static String encodeComponent(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  JsonNode getJson(String path) throws IOException, InterruptedException {
    return parseResponse(openStream("GET", path, BodyPublishers.noBody()));
  }

  /** Sends {@code body}, serialized by {@link Json#serialize}, and parses the response. */
  JsonNode sendJson(String method, String path, Object body)
      throws IOException, InterruptedException {
    return parseResponse(
        openStream(method, path, BodyPublishers.ofByteArray(Json.serialize(body))));
  }

  byte[] sendBytes(String method, String path, byte[] body)
      throws IOException, InterruptedException {
    try (InputStream response = openStream(method, path, BodyPublishers.ofByteArray(body))) {
      return response.readAllBytes();
    }
  }

  /** Sends a request with a JSON content type, and returns the response body. Close it. */
  InputStream openStream(String method, String path, BodyPublisher body)
      throws IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      int index = uriIndex.get();
      try {
        return openStream(baseUris.get(index), method, path, body);
      } catch (IOException failure) {
        if (failure instanceof ApiException || attemptCount == baseUris.size()) {
          throw failure;
        }
        uriIndex.compareAndSet(index, (index + 1) % baseUris.size());
      }
    }
  }

  private InputStream openStream(URI baseUri, String method, String path, BodyPublisher body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(baseUri + path))
            .timeout(responseTimeout)
            .header("Authorization", authorization)
            .header("Accept", "application/json")
            .header("Content-Type", "application/json")
            .method(method, body)
            .build();
    HttpResponse<InputStream> response;
    try {
      response = client.send(request, BodyHandlers.ofInputStream());
    } catch (IOException failure) {
      throw new IOException(
          "no response from "
              + baseUri
              + ": "
              + FailureMessages.describeRequestFailure(baseUri, failure),
          failure);
    }
    if (response.statusCode() >= 300) {
      try (InputStream stream = response.body()) {
        throw createError(baseUri, response.statusCode(), stream.readNBytes(MAX_ERROR_BYTES));
      }
    }
    return response.body();
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private JsonNode parseResponse(InputStream body) throws IOException {
    try (body) {
      return MAPPER.readValue(body.readAllBytes(), JsonNode.class);
    } catch (JacksonException invalidJson) {
      throw new IOException(
          "the response of " + baseUris.get(uriIndex.get()) + " is not JSON", invalidJson);
    }
  }

  private static ApiException createError(URI baseUri, int status, byte[] body) {
    String message = baseUri + " answered " + status;
    try {
      JsonNode error = Json.parse(body);
      String name = error.path("error").asString();
      return new ApiException(
          status, name, message + " " + name + ": " + error.path("reason").asString());
    } catch (DatabaseException invalidJson) {
      return new ApiException(status, "", message);
    }
  }
}
