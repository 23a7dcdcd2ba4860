package io.purgedb.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class FailureMessagesTest {
  @ParameterizedTest
  @CsvSource({
    "https, false, 127.0.0.1, 3600, not signed by a trusted authority",
    "https, true, 127.0.0.1, -3600, has expired",
    "https, true, 127.0.0.2, 3600, not valid for 127.0.0.1",
    "http, true, 127.0.0.1, 3600, use https://"
  })
  void namesTheCauseOfAFailedTlsConnection(
      String scheme,
      boolean isTrusted,
      String certifiedAddress,
      long validitySeconds,
      String expectedMessage)
      throws Exception {
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    X509Bundle certificate =
        new CertificateBuilder()
            .subject("CN=node")
            .addSanIpAddress(certifiedAddress)
            .notBefore(Instant.now().minusSeconds(7200))
            .notAfter(Instant.now().plusSeconds(validitySeconds))
            .buildIssuedBy(authority);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(
        certificate.toKeyManagerFactory().getKeyManagers(),
        isTrusted ? authority.toTrustManagerFactory().getTrustManagers() : null,
        null);
    HttpsServer server =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    server.start();
    URI uri = URI.create(scheme + "://127.0.0.1:" + server.getAddress().getPort());
    try (ApiClient client = new ApiClient(uri, "admin", "password", context)) {
      assertThatThrownBy(() -> client.getJson("/"))
          .hasMessageContaining(expectedMessage)
          .hasMessageNotContaining("Exception");
    } finally {
      server.stop(0);
    }
  }
}
