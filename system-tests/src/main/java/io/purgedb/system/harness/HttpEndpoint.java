package io.purgedb.system.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.StringNode;

/** The HTTP address of one node, with credentials. */
public final class HttpEndpoint {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(1);

  private final HttpClient client;
  private final String url;
  private final String authorization;

  public HttpEndpoint(HttpClient client, String url, String user, String password) {
    this(
        client,
        url,
        "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8)));
  }

  private HttpEndpoint(HttpClient client, String url, String authorization) {
    this.client = client;
    this.url = url;
    this.authorization = authorization;
  }

  public static HttpClient createClient() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .build();
  }

  public HttpEndpoint withCredentials(String user, String password) {
    return new HttpEndpoint(client, url, user, password);
  }

  public HttpEndpoint withClient(HttpClient otherClient) {
    return new HttpEndpoint(otherClient, url, authorization);
  }

  public String getAuthorization() {
    return authorization;
  }

  public String getUrl() {
    return url;
  }

  /** Sends one request whose body and response need not be JSON. */
  public HttpResponse<byte[]> sendBytes(
      String method, String path, HttpRequest.BodyPublisher body) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + path))
            .header("Authorization", authorization)
            .timeout(DEFAULT_TIMEOUT)
            .method(method, body)
            .build();
    return client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
  }

  public Reply sendRequest(String method, String path, @Nullable Object body) {
    return sendRequest(method, path, body, DEFAULT_TIMEOUT);
  }

  /** Sends one request. {@code body} is serialized as JSON. */
  public Reply sendRequest(String method, String path, @Nullable Object body, Duration timeout) {
    return sendRequest(method, path, body, timeout, JsonMapper.shared()::readTree);
  }

  /** Like the other overload, for a body of status 200 that is not one JSON value. */
  public Reply sendRequest(
      String method,
      String path,
      @Nullable Object body,
      Duration timeout,
      Function<byte[], JsonNode> successParser) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + path))
            .header("Authorization", authorization)
            .header("Content-Type", "application/json")
            .timeout(timeout)
            .method(
                method,
                body == null
                    ? BodyPublishers.noBody()
                    : BodyPublishers.ofByteArray(JsonMapper.shared().writeValueAsBytes(body)))
            .build();
    String description = method + " " + url + path;
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
        // The request's own timeout ends with the response head.
        .orTimeout(2 * timeout.toMillis(), MILLISECONDS)
        .handle(
            (response, failure) ->
                failure == null
                    ? new Reply(
                        description,
                        response.statusCode(),
                        response.statusCode() == 200
                            ? successParser.apply(response.body())
                            : JsonMapper.shared().readTree(response.body()))
                    : new Reply(
                        description,
                        classifyFailure(failure),
                        StringNode.valueOf(failure.toString())))
        .join();
  }

  private static int classifyFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException
        ? Reply.NOT_SENT
        : Reply.NO_RESPONSE;
  }
}
