package io.purgedb.bench.couchdb;

import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends blocking JSON requests to one database, from any thread. */
public final class DatabaseClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Endpoint endpoint;
  private final SSLContext tlsContext;
  private final HttpClient client;

  /** {@code credentials} is {@code user:password}, used if the URL has none. */
  public DatabaseClient(URI serverUrl, String database, @Nullable String credentials)
      throws IOException {
    endpoint = Endpoint.create(serverUrl, database, credentials);
    tlsContext = ((JdkSslContext) CouchDbDriver.createTlsContext()).context();
    client = DatabaseSetup.createClient(tlsContext);
  }

  /** Creates the database and {@code _design/search} if absent, and waits for its index. */
  public void prepareDatabase(int shardCount, boolean isPartitioned, String designDocument)
      throws IOException, InterruptedException {
    DatabaseSetup.prepareDatabase(
        List.of(endpoint), tlsContext, shardCount, isPartitioned, designDocument);
  }

  /** Returns the body of a successful response. {@code path} follows the database's URL. */
  public JsonNode sendRequest(String method, String path, String body) throws IOException {
    HttpResponse<String> response;
    try {
      response =
          client.send(
              DatabaseSetup.createRequest(endpoint, method, path, body).timeout(TIMEOUT).build(),
              HttpResponse.BodyHandlers.ofString());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    if (response.statusCode() >= 300) {
      throw new IOException(
          "%s %s answered %d %s"
              .formatted(method, response.uri(), response.statusCode(), response.body().strip()));
    }
    return JsonMapper.shared().readTree(response.body());
  }

  @Override
  public void close() {
    client.close();
  }
}
