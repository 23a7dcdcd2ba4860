package io.purgedb.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.net.http.HttpClient;
import java.util.Base64;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Creates the clients with which commands and peer clusters call a node. */
public final class HttpClients {
  private HttpClients() {}

  /** Returns the builder of a client that connects to nodes directly. */
  public static HttpClient.Builder createBuilder() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY);
  }

  public static String formatAuthorization(String user, String password) {
    return "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
  }

  /** Trusts {@code caFile}, or else Java's authorities. An error names {@code setting}. */
  public static SSLContext createTlsContext(String setting, @Nullable File caFile) {
    try {
      SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
      return ((JdkSslContext) builder.trustManager(caFile).build()).context();
    } catch (SSLException | IllegalArgumentException failure) {
      throw new ConfigException(
          setting + " is " + caFile + ", which is not a readable PEM file of certificates");
    }
  }
}
