package io.purgedb.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.purgedb.http.Json;
import io.purgedb.testing.FileText;
import io.purgedb.users.PasswordHash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import tools.jackson.databind.JsonNode;

/**
 * Nodes in this process, configured by {@code node.yaml}, with encryption, and TLS on both
 * listeners.
 */
final class LocalCluster implements AutoCloseable {
  static final String ALLOWED_ORIGIN = "https://app.example";
  static final Map<String, String> ADMIN = createBasicHeader("admin", "secret");
  static final Map<String, String> ANONYMOUS = Map.of();

  static final String WRAPPING_KEY = "5a".repeat(32);

  private static final String ADMIN_HASH = PasswordHash.create("secret", 1).format();

  final X509Bundle authority = createAuthority();
  final HttpClient client;

  private final Path directory;
  private final int nodeCount;
  private final String secret = UUID.randomUUID().toString();
  private final List<DatagramSocket> portReservations = new ArrayList<>();
  private final List<Path> markerDirectories = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  private final List<Throwable> haltCauses = new CopyOnWriteArrayList<>();
  private Worker.Config workerConfig = Tuning.DEFAULT.worker();

  record Reply(HttpResponse<String> response) {
    int getStatus() {
      return response.statusCode();
    }

    JsonNode expectStatus(int expectedStatus) {
      assertThat(getStatus()).as("%s: %s", response, response.body()).isEqualTo(expectedStatus);
      return Json.parse(response.body().getBytes(UTF_8));
    }

    String findHeader(String name) {
      return response.headers().firstValue(name).orElse(null);
    }
  }

  /** Writes the files of each node, and starts none. */
  LocalCluster(Path directory, int nodeCount) throws Exception {
    this.directory = directory;
    this.nodeCount = nodeCount;
    while (portReservations.size() < 2 * nodeCount) {
      // Below the ephemeral range, so that no outgoing connection takes the port.
      reservePortIfFree(ThreadLocalRandom.current().nextInt(10_600, 11_000));
    }
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      writeConfig(nodeId);
      writeCertificate(nodeId, authority, NodeConfig.LOOPBACK_HOST);
    }
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {authority.toTrustManager()}, null);
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(context)
            .build();
  }

  static X509Bundle createAuthority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  static Map<String, String> createBasicHeader(String name, String password) {
    byte[] pair = (name + ":" + password).getBytes(UTF_8);
    return Map.of("Authorization", "Basic " + Base64.getEncoder().encodeToString(pair));
  }

  Path getConfigFile(int nodeId) {
    return directory.resolve("node" + nodeId).resolve("node.yaml");
  }

  /** Returns the {@link FileText} of every file of the cluster in {@code directory}. */
  static Map<Path, String> readAllFiles(Path directory) throws IOException {
    Map<Path, String> texts = new TreeMap<>();
    for (int nodeId = 0; Files.exists(directory.resolve("node" + nodeId)); nodeId++) {
      Path nodeDirectory = directory.resolve("node" + nodeId);
      try (Stream<Path> paths = Files.walk(nodeDirectory)) {
        texts.putAll(FileText.readNodeFiles(nodeDirectory.resolve("node.yaml"), paths.toList()));
      } catch (NoSuchFileException _) {
        return readAllFiles(directory);
      } catch (UncheckedIOException failure) {
        if (failure.getCause() instanceof NoSuchFileException) {
          return readAllFiles(directory);
        }
        throw failure;
      }
    }
    return texts;
  }

  Path getKeyFile() {
    return directory.resolve("encryption.key");
  }

  int getHttpPort(int nodeId) {
    return portReservations.get(nodeId).getLocalPort();
  }

  int getClusterPort(int nodeId) {
    return portReservations.get(nodeCount + nodeId).getLocalPort();
  }

  Node getNode(int index) {
    return nodes.get(index);
  }

  void writeCertificate(int nodeId, X509Bundle issuer, String address) throws Exception {
    X509Bundle bundle =
        new CertificateBuilder()
            .subject("CN=node" + nodeId)
            .addSanIpAddress(address)
            .buildIssuedBy(issuer);
    Path configFile = getConfigFile(nodeId);
    Files.writeString(configFile.resolveSibling("node.pem"), bundle.getCertificatePEM());
    Files.writeString(configFile.resolveSibling("node.key"), bundle.getPrivateKeyPEM());
    Files.writeString(configFile.resolveSibling("ca.pem"), authority.getCertificatePEM());
  }

  void startNode(int nodeId) throws IOException {
    Path configFile = getConfigFile(nodeId);
    NodeConfig file = NodeConfigFile.read(configFile);
    Tuning tuning =
        new Tuning(
            file.tuning().source(),
            workerConfig,
            file.tuning().writeRouting(),
            0,
            file.tuning().httpLimits());
    NodeConfig config =
        new NodeConfig(
            file.nodeId(),
            file.dataDirectory(),
            file.witnessDirectory(),
            file.pidFile(),
            file.http(),
            file.admin(),
            file.cluster(),
            file.security(),
            file.encryption(),
            file.peerCluster(),
            tuning);
    markerDirectories.add(config.computeMarkerDirectory());
    nodes.add(Node.start(config, configFile.getParent(), haltCauses::add, () -> false));
  }

  /** Gives node {@code i} the worker count {@code workerCounts[i]}, before the first start. */
  LocalCluster withWorkerCounts(int... workerCounts) throws IOException {
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      Path file = getConfigFile(nodeId);
      Files.writeString(
          file,
          Files.readString(file)
              .replace("worker_count: 1", "worker_count: " + workerCounts[nodeId]));
    }
    return this;
  }

  /** Sets the limits of the nodes that start afterwards. */
  LocalCluster withWorkerConfig(Worker.Config config) {
    workerConfig = config;
    return this;
  }

  LocalCluster startNodes() throws Exception {
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      startNode(nodeId);
    }
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      waitUntilAvailable(nodeId, "/_up");
    }
    return this;
  }

  /** Creates a database, and waits until its copies serve. */
  void createDatabase(String name) throws Exception {
    send(0, ADMIN, "PUT", "/" + name + "?q=1", "").expectStatus(201);
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      waitUntilAvailable(nodeId, "/" + name);
    }
  }

  /** Stores a user whose password is its name, with a hash that is quick to verify. */
  Map<String, String> createUser(String name, String... roles) throws Exception {
    PasswordHash hash = PasswordHash.create(name, 1);
    String salt = new String(HexFormat.of().parseHex(hash.salt()), UTF_8);
    String body =
        """
        {"type":"user","name":"%s","roles":%s,"password_scheme":"pbkdf2","pbkdf2_prf":"sha256",
         "iterations":1,"salt":"%s","derived_key":"%s"}
        """
            .formatted(name, new String(Json.serialize(roles), UTF_8), salt, hash.derivedKey());
    send(0, ADMIN, "PUT", "/_users/org.couchdb.user:" + name, body).expectStatus(201);
    return createBasicHeader(name, name);
  }

  HttpRequest createRequest(
      int nodeId, Map<String, String> headers, String method, String path, String body) {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + getHttpPort(nodeId) + path))
            .header("Content-Type", "application/json")
            .method(method, BodyPublishers.ofString(body));
    headers.forEach(builder::setHeader);
    return builder.build();
  }

  Reply send(int nodeId, Map<String, String> headers, String method, String path, String body)
      throws Exception {
    return new Reply(
        client.send(createRequest(nodeId, headers, method, path, body), BodyHandlers.ofString()));
  }

  Reply sendGet(int nodeId, Map<String, String> headers, String path) throws Exception {
    return send(nodeId, headers, "GET", path, "");
  }

  @Override
  public void close() throws IOException {
    client.shutdownNow();
    nodes.forEach(Node::close);
    portReservations.forEach(DatagramSocket::close);
    for (Path markerDirectory : markerDirectories) {
      if (Files.exists(markerDirectory)) {
        try (Stream<Path> paths = Files.walk(markerDirectory)) {
          for (Path path : paths.toList().reversed()) {
            Files.delete(path);
          }
        }
      }
    }
    assertThat(haltCauses).isEmpty();
  }

  void waitUntilAvailable(int nodeId, String path) throws Exception {
    while (sendGet(nodeId, ADMIN, path).getStatus() == 503) {
      Thread.sleep(20);
    }
  }

  private void writeConfig(int nodeId) throws IOException {
    StringBuilder yaml =
        new StringBuilder(
            """
            node_id: %d
            http: {port: %d}
            admin: {user: admin, password_hash: "%s"}
            encryption: {key_file: ../encryption.key}
            security:
              http_tls: {certificate_file: node.pem, key_file: node.key}
              cluster_tls: {certificate_file: node.pem, key_file: node.key, ca_file: ca.pem}
              cors_origins: ["%s"]
            cluster:
              secret: %s
              worker_count: 1
              nodes:
            """
                .formatted(nodeId, getHttpPort(nodeId), ADMIN_HASH, ALLOWED_ORIGIN, secret));
    for (int memberId = 0; memberId < nodeCount; memberId++) {
      yaml.append("    - {id: %d, port: %d}\n".formatted(memberId, getClusterPort(memberId)));
    }
    Files.createDirectories(getConfigFile(nodeId).getParent());
    Files.writeString(getConfigFile(nodeId), yaml);
    Files.writeString(getKeyFile(), WRAPPING_KEY);
  }

  /** A UDP socket with the same number keeps other test processes from selecting the port. */
  private void reservePortIfFree(int port) {
    DatagramSocket reservation = null;
    try {
      reservation = new DatagramSocket(port, InetAddress.getLoopbackAddress());
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      portReservations.add(reservation);
    } catch (IOException _) {
      if (reservation != null) {
        reservation.close();
      }
    }
  }
}
