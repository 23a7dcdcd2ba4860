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
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(10);
  private static final int MAX_ERROR_BYTES = 64 << 10;

  private final URI baseUri;
  private final String authorization;
  private final HttpClient client;

  ApiClient(URI baseUri, String user, String password, SSLContext tlsContext) {
    this.baseUri = baseUri;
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
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(baseUri + path))
            .timeout(RESPONSE_TIMEOUT)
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
        throw createError(response.statusCode(), stream.readNBytes(MAX_ERROR_BYTES));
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
      throw new IOException("the response of " + baseUri + " is not JSON", invalidJson);
    }
  }

  private ApiException createError(int status, byte[] body) {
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
