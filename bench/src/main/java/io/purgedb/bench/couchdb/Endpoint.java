package io.purgedb.bench.couchdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * The address of the database on one server.
 *
 * @param databaseUrl the URL of the database, without credentials
 * @param authorization the value of the Authorization header, or null to send none
 */
record Endpoint(URI databaseUrl, @Nullable String authorization) {
  /**
   * Credentials in {@code serverUrl} override {@code defaultCredentials} ({@code user:password}).
   */
  static Endpoint create(URI serverUrl, String database, @Nullable String defaultCredentials) {
    String scheme = serverUrl.getScheme();
    if (!("http".equals(scheme) || "https".equals(scheme)) || serverUrl.getHost() == null) {
      throw new IllegalArgumentException("URL must have the form http[s]://host[:port][/path]");
    }
    String port = serverUrl.getPort() < 0 ? "" : ":" + serverUrl.getPort();
    String path = serverUrl.getRawPath().replaceAll("/+$", "");
    String url = scheme + "://" + serverUrl.getHost() + port + path + "/";
    String credentials =
        serverUrl.getUserInfo() != null ? serverUrl.getUserInfo() : defaultCredentials;
    return new Endpoint(
        URI.create(url + RequestEncoder.escapeComponent(database)),
        credentials == null
            ? null
            : "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)));
  }

  boolean usesTls() {
    return databaseUrl.getScheme().equals("https");
  }

  int getPort() {
    int defaultPort = usesTls() ? 443 : 80;
    return databaseUrl.getPort() < 0 ? defaultPort : databaseUrl.getPort();
  }
}
