package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBuf;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.purgedb.runtime.linux.EpollEventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.transport.Network;
import io.purgedb.transport.tcp.TcpTransport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class TlsTest {
  private static final String HTTP_TLS_LINE = "  http_tls:.*\n";
  private static final String CLUSTER_TLS_LINE = "  cluster_tls:.*\n";

  private LocalCluster cluster;

  @BeforeEach
  void writeFiles(@TempDir Path directory) throws Exception {
    cluster = new LocalCluster(directory, 3);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void servesLargeDocumentsAndAnswersNoPlaintextRequest() throws Exception {
    cluster.startNodes().createDatabase("db");
    String text = "x".repeat(4 << 20);
    cluster.send(0, ADMIN, "PUT", "/db/a", "{\"text\":\"" + text + "\"}").expectStatus(201);
    assertThat(cluster.sendGet(1, ADMIN, "/db/a").expectStatus(200).path("text").stringValue())
        .hasSameSizeAs(text);

    InetAddress host = InetAddress.getLoopbackAddress();
    int port = cluster.getHttpPort(0);
    try (Socket socket = cluster.client.sslContext().getSocketFactory().createSocket(host, port)) {
      assertThat(sendHttp10Request(socket))
          .startsWith("HTTP/1.1 200")
          .endsWith("{\"status\":\"ok\"}\n");
    }
    try (Socket socket = new Socket(host, port)) {
      assertThat(sendHttp10Request(socket)).doesNotContain("HTTP");
    }
  }

  @Test
  void findsTheEarliestExpiryOfEachCertificateFile() throws Exception {
    Instant expiry = Instant.parse("2020-02-01T00:00:00Z");
    X509Bundle expired =
        new CertificateBuilder()
            .subject("CN=former")
            .setIsCertificateAuthority(true)
            .notBefore(expiry.minusSeconds(60))
            .notAfter(expiry)
            .buildSelfSigned();
    Path file = cluster.getConfigFile(0);
    Files.writeString(
        file.resolveSibling("ca.pem"),
        cluster.authority.getCertificatePEM() + expired.getCertificatePEM());
    Map<String, Instant> times =
        CertificateValidity.readExpiryTimes(NodeConfigFile.read(file).security(), file.getParent());
    assertThat(times).hasSize(3).containsEntry("cluster_tls.ca_file", expiry);
    assertThat(times.get("http_tls.certificate_file")).isAfter(Instant.now());
  }

  @Test
  void newConnectionsUseARenewedCertificate() throws Exception {
    cluster.startNode(0);
    Certificate former = fetchServerCertificate();
    Files.delete(cluster.getConfigFile(0).resolveSibling("node.key"));
    assertThat(fetchServerCertificate()).isEqualTo(former);

    cluster.writeCertificate(0, cluster.authority, NodeConfig.LOOPBACK_HOST);

    while (fetchServerCertificate().equals(former)) {
      Thread.sleep(100);
    }
    assertThat(Files.readString(cluster.getConfigFile(0).resolveSibling("node.pem")))
        .containsIgnoringWhitespaces(
            Base64.getEncoder().encodeToString(fetchServerCertificate().getEncoded()));
  }

  @Test
  void nodeJoinsOnceItsCertificateIsReplacedByATrustedOne() throws Exception {
    cluster.writeCertificate(0, LocalCluster.createAuthority(), NodeConfig.LOOPBACK_HOST);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.startNode(nodeId);
    }

    cluster.writeCertificate(0, cluster.authority, NodeConfig.LOOPBACK_HOST);

    while (catchThrowable(this::fetchServerCertificate) != null) {
      Thread.sleep(100);
    }
    cluster.waitUntilAvailable(0, "/_all_dbs");
    assertThat(cluster.sendGet(0, ADMIN, "/_all_dbs").expectStatus(200)).isEmpty();
  }

  private Certificate fetchServerCertificate() throws IOException {
    try (SSLSocket socket =
        (SSLSocket)
            cluster
                .client
                .sslContext()
                .getSocketFactory()
                .createSocket(InetAddress.getLoopbackAddress(), cluster.getHttpPort(0))) {
      SSLSession session = socket.getSession();
      session.invalidate();
      return session.getPeerCertificates()[0];
    }
  }

  @Test
  void nodesOfOneAuthorityConnect() throws Exception {
    assertThat(isMessageDelivered(0, 1)).isTrue();
  }

  @Test
  void nodeOfAnotherAuthorityIsRefusedInBothDirections() throws Exception {
    cluster.writeCertificate(0, LocalCluster.createAuthority(), NodeConfig.LOOPBACK_HOST);

    assertThat(isMessageDelivered(0, 1)).isFalse();
    assertThat(isMessageDelivered(1, 0)).isFalse();
  }

  @Test
  void nodeWithoutTlsIsRefusedInBothDirections() throws Exception {
    editConfig(CLUSTER_TLS_LINE, "");

    assertThat(isMessageDelivered(0, 1)).isFalse();
    assertThat(isMessageDelivered(1, 0)).isFalse();
  }

  @Test
  void certificateMustNameTheHostThatIsContacted() throws Exception {
    cluster.writeCertificate(0, cluster.authority, "127.0.0.2");

    assertThat(isMessageDelivered(1, 0)).isFalse();
  }

  @Test
  void certificateMustNameTheHostOfTheConnectingNode() throws Exception {
    cluster.writeCertificate(0, cluster.authority, "127.0.0.2");

    assertThat(isMessageDelivered(0, 1)).isFalse();
  }

  @Test
  void plaintextBeyondLoopbackNeedsAnExplicitSetting() throws Exception {
    editConfig("http: \\{", "http: {host: 0.0.0.0, ");
    editConfig("  worker_count", "  listen: {host: 0.0.0.0}\n$0");
    assertThat(loadContexts(0).http()).isNotNull();

    editConfig(CLUSTER_TLS_LINE, "");
    assertRefused("cluster.listen.host is 0.0.0.0");
    editConfig(HTTP_TLS_LINE, "");
    assertRefused("http.host is 0.0.0.0");

    editConfig("security:\n", "$0  allow_plaintext: true\n");
    assertThat(loadContexts(0)).isEqualTo(new TlsContexts(null, null));
  }

  @Test
  void namesUnusableFilesAndSettings() throws Exception {
    Path key = cluster.getConfigFile(0).resolveSibling("node.key");
    Files.copy(
        cluster.getConfigFile(1).resolveSibling("node.key"),
        key,
        StandardCopyOption.REPLACE_EXISTING);
    assertRefused("security.http_tls.key_file is not the key of certificate_file");
    Files.writeString(key, "no key");
    assertRefused("security.http_tls");
    Files.delete(key);
    assertRefused("node.key does not exist");
    editConfig("https://app.example", "*");
    assertRefused("security.cors_origins has '*'");
    editConfig(", ca_file: ca.pem", "");
    assertRefused("security.cluster_tls.certificate_file, key_file and ca_file");
  }

  @Test
  void certificateOfAnotherHostIsRefusedForAnUnknownNodeId() throws Exception {
    cluster.writeCertificate(0, cluster.authority, "127.0.0.2");

    assertThat(isMessageDelivered(0, 1, 2, Map.of())).isFalse();
  }

  @Test
  void removedNodeConnectsOnlyWithACertificateOfItsHost() throws Exception {
    assertThat(isMessageDelivered(0, 1, 2, Map.of(0, NodeConfig.LOOPBACK_HOST))).isTrue();
    assertThat(isMessageDelivered(0, 1, 2, Map.of(0, "127.0.0.2"))).isFalse();
  }

  private static String sendHttp10Request(Socket socket) throws Exception {
    socket.getOutputStream().write("GET /_up HTTP/1.0\r\n\r\n".getBytes(UTF_8));
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  private void editConfig(String regex, String replacement) throws Exception {
    Path file = cluster.getConfigFile(0);
    Files.writeString(file, Files.readString(file).replaceFirst(regex, replacement));
  }

  private void assertRefused(String expectedMessage) {
    assertThatThrownBy(() -> loadContexts(0))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  private TlsContexts loadContexts(int nodeId) throws Exception {
    Path file = cluster.getConfigFile(nodeId);
    return TlsContexts.load(NodeConfigFile.read(file), file.getParent());
  }

  /** Returns whether a message arrives before its sender reports a failed connection. */
  private boolean isMessageDelivered(int sourceNodeId, int targetNodeId) throws Exception {
    return isMessageDelivered(sourceNodeId, targetNodeId, sourceNodeId, Map.of());
  }

  /** The target has only the address of {@code knownNodeId}. */
  private boolean isMessageDelivered(
      int sourceNodeId, int targetNodeId, int knownNodeId, Map<Integer, String> removedHosts)
      throws Exception {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Network.Listener listener =
        new Network.Listener() {
          @Override
          public void onMessage(int nodeId, ByteBuf message) {
            result.complete(true);
          }

          @Override
          public void onDisconnect(int nodeId) {
            result.complete(false);
          }
        };
    try (EpollEventLoop loop = new EpollEventLoop("test", result::completeExceptionally)) {
      TcpTransport source = createTransport(sourceNodeId, loop);
      TcpTransport target = createTransport(targetNodeId, loop);
      InetSocketAddress address =
          new InetSocketAddress(
              InetAddress.getLoopbackAddress(), cluster.getClusterPort(targetNodeId));
      target.setAddresses(
          Map.of(
              knownNodeId,
              InetSocketAddress.createUnresolved(
                  NodeConfig.LOOPBACK_HOST, cluster.getClusterPort(knownNodeId))));
      target.setRemovedHosts(removedHosts);
      source.setAddresses(Map.of(targetNodeId, target.listen(address)));
      loop.execute(
          () -> {
            source.getWorkerNetwork(0).setListener(listener);
            target.getWorkerNetwork(0).setListener(listener);
            source
                .getWorkerNetwork(0)
                .send(targetNodeId, WorkClass.READ, buffer -> buffer.writeByte(1));
          });
      return result.join();
    }
  }

  private TcpTransport createTransport(int nodeId, EpollEventLoop loop) throws Exception {
    return new TcpTransport(
        nodeId, List.of("secret"), loadContexts(nodeId).cluster(), List.of(loop), loop, loop, loop);
  }
}
