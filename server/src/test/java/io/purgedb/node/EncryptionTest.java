package io.purgedb.node;

import static io.purgedb.node.FormatCompatibilityTest.SMALL_LIMITS;
import static io.purgedb.node.LocalCluster.ADMIN;
import static io.purgedb.node.LocalCluster.WRAPPING_KEY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.runtime.encryption.WrappingKey;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

@Timeout(300)
final class EncryptionTest {
  private static final String SETTING = "encryption: {key_file: ../encryption.key}";
  private static final String NEW_KEY = "c3".repeat(32);

  /** A database name, an id, a body, its term, a design document and a user's name. */
  private static final List<String> TEXTS =
      List.of("qzdatabase", "qzrecord", "QzAsthma", "qzasthma", "qzdesign", "qzuser");

  @TempDir private Path directory;

  @Test
  void newClusterStoresNoPlaintext() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 3).withWorkerConfig(SMALL_LIMITS)) {
      writeData(cluster.startNodes());
      flushIndex(cluster);
      waitUntilEncrypted(cluster);
      assertThat(findStoredTexts(TEXTS)).isEmpty();
    }

    assertThat(findStoredTexts(TEXTS)).isEmpty();
    String decrypted = String.join("", LocalCluster.readAllFiles(directory).values());
    assertThat(TEXTS).allMatch(decrypted::contains);
  }

  @Test
  void existingNodeEncryptsAllItsFilesOnceItHasAKey() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1).withWorkerConfig(SMALL_LIMITS)) {
      replaceInConfig(cluster, SETTING, "# " + SETTING);
      writeData(cluster.startNodes());
      flushIndex(cluster);
      assertThat(readNodes(cluster).get(0).at("/totals/encryption").isNull()).isTrue();
      cluster.getNode(0).close();
      assertThat(findStoredTexts(TEXTS)).containsExactlyElementsOf(TEXTS);

      replaceInConfig(cluster, "# " + SETTING, SETTING);
      waitUntilEncrypted(cluster.startNodes());

      assertThat(findStoredTexts(TEXTS)).isEmpty();
      checkData(cluster);
    }
  }

  @ParameterizedTest
  @MethodSource("io.purgedb.node.FormatCompatibilityTest#listReleasedArchives")
  void directoriesOfEachReleaseAreEncryptedFromLevel7OnAndStillErase(Path archive)
      throws Exception {
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      FormatCompatibilityTest.copyDataDirectories(zip.getPath("/"), directory);
    }
    try (LocalCluster cluster = new LocalCluster(directory, 3).startNodes()) {
      cluster.createDatabase("qzdatabase");
      sendRequest(cluster, "PUT", "/qzdatabase/qzrecord", "{'text':'QzAsthma'}");
      List<String> texts = TEXTS.subList(0, 3);
      if (sendRequest(cluster, "GET", "/_cluster/feature_level", "").path("level").asInt() < 7) {
        assertThat(readNodes(cluster).findValuesAsString("is_active")).containsOnly("false");
        assertThat(findStoredTexts(texts)).isEqualTo(texts);
        assertThat(readStoredFiles().values()).noneMatch(bytes -> bytes.contains("PDBENC"));
        sendRequest(cluster, "POST", "/_cluster/feature_level/raise", "{}");
      }

      waitUntilEncrypted(cluster);

      assertThat(findStoredTexts(texts)).isEmpty();
      new SampleData(cluster).checkAll();
      assertThat(containsText("QzAsthma")).isTrue();
      sendRequest(cluster, "POST", "/qzdatabase/_purge", "{'qzrecord':'*'}");
      while (containsText("QzAsthma")) {
        Thread.sleep(200);
      }
    }
  }

  @Test
  void wrappingKeyRotatesWhileTheNodeRuns() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1).startNodes()) {
      writeData(cluster);
      String base64Key = Base64.getEncoder().encodeToString(HexFormat.of().parseHex(NEW_KEY));
      Files.writeString(
          cluster.getKeyFile(), "\uFEFF# current\r\n" + base64Key + " \r\n\r\n" + WRAPPING_KEY);
      waitForEncryption(
          cluster, report -> report.path("key_id").asString("").equals(getId(NEW_KEY)));
      cluster.getNode(0).close();

      Files.writeString(cluster.getKeyFile(), WRAPPING_KEY);
      assertStartIsRefused(cluster, getId(NEW_KEY), getId(WRAPPING_KEY));
      Files.writeString(cluster.getKeyFile(), NEW_KEY);
      checkData(cluster.startNodes());
    }
  }

  @Test
  void runningNodeIgnoresKeysThatOmitThePresentOne() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1).startNodes()) {
      cluster.getNode(0).close();
      Path configFile = cluster.getConfigFile(0);
      Map<Path, String> files = readStoredFiles();
      try (NodeEncryption encryption =
          new NodeEncryption(NodeConfigFile.read(configFile), configFile.getParent())) {
        Files.writeString(cluster.getKeyFile(), NEW_KEY);

        assertThatThrownBy(encryption::reloadKeys).hasMessageContaining("is in use");
      }
      assertThat(readStoredFiles()).isEqualTo(files);
    }
  }

  @Test
  void unusableKeyStopsTheStartAndChangesNothing() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1).startNodes()) {
      writeData(cluster);
      cluster.getNode(0).close();
      Path keyFile = cluster.getKeyFile();

      Files.writeString(keyFile, NEW_KEY);
      assertStartIsRefused(cluster, "is encrypted under", getId(WRAPPING_KEY), getId(NEW_KEY));
      Files.writeString(keyFile, "\n" + WRAPPING_KEY + "0");
      assertStartIsRefused(cluster, "line 2 of encryption.key_file", "is not a key");
      Files.writeString(keyFile, "");
      assertStartIsRefused(cluster, "has no key");
      Files.delete(keyFile);
      assertStartIsRefused(cluster, "encryption.key_file", "not a readable");
      Path innerFile = cluster.getConfigFile(0).resolveSibling("data/worker0/inner.key");
      Files.createSymbolicLink(keyFile, Files.writeString(innerFile, WRAPPING_KEY));
      assertStartIsRefused(cluster, "inside data_directory");
      Files.delete(innerFile);

      replaceInConfig(cluster, "key_file: ../encryption.key", "key_command: ['false']");
      assertStartIsRefused(cluster, "encryption.key_command false exited with status 1");
      replaceInConfig(cluster, "key_command: ['false']", "key_command: [./absent]");
      assertStartIsRefused(cluster, "encryption.key_command ./absent did not start");
      replaceInConfig(cluster, "key_command: [./absent]", "key_command: []");
      assertStartIsRefused(cluster, "neither encryption.key_file nor encryption.key_command");

      replaceInConfig(cluster, "key_command: []", "key_command: [echo, " + WRAPPING_KEY + "]");
      checkData(cluster.startNodes());
    }
  }

  private void assertStartIsRefused(LocalCluster cluster, String... messageParts)
      throws IOException {
    Map<Path, String> files = readStoredFiles();
    assertThatThrownBy(() -> cluster.startNode(0))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll(messageParts)
        .hasMessageNotContaining(WRAPPING_KEY);
    assertThat(readStoredFiles().equals(files)).as("the files are unchanged").isTrue();
  }

  private static void writeData(LocalCluster cluster) throws Exception {
    cluster.createDatabase("qzdatabase");
    cluster.createDatabase("_users");
    cluster.createUser("qzuser");
    sendRequest(cluster, "PUT", "/qzdatabase/_access_log", "{'enabled':true}");
    sendRequest(
        cluster, "PUT", "/qzdatabase/_design/qzdesign", "{'nouveau':{'t':{'fields':['*']}}}");
    sendRequest(cluster, "PUT", "/qzdatabase/qzrecord", "{'text':'QzAsthma'}");
    checkData(cluster);
  }

  /** Fills an index buffer, and waits until a file holds its term. */
  private void flushIndex(LocalCluster cluster) throws Exception {
    for (int index = 0; !containsText("qzasthma"); index++) {
      sendRequest(cluster, "PUT", "/qzdatabase/filler" + index, "{'text':'filler'}");
      Thread.sleep(50);
    }
  }

  private static void checkData(LocalCluster cluster) throws Exception {
    String searchPath = "/qzdatabase/_design/qzdesign/_nouveau/t?q=qzasthma&include_docs=true";
    cluster.waitUntilAvailable(0, searchPath);
    assertThat(sendRequest(cluster, "GET", searchPath, "").toString()).contains("QzAsthma");
    while (!readAccessLog(cluster).contains("PUT")) {
      Thread.sleep(50);
    }
  }

  private static String readAccessLog(LocalCluster cluster) throws Exception {
    String query = "{'node':0,'id':'qzrecord'}";
    return sendRequest(cluster, "POST", "/qzdatabase/_access_log/_search", query).toString();
  }

  private static void waitUntilEncrypted(LocalCluster cluster) throws Exception {
    waitForEncryption(
        cluster,
        report ->
            report.path("is_active").asBoolean(false)
                && report.path("plaintext_bytes").asLong() == 0);
  }

  private static void waitForEncryption(LocalCluster cluster, Predicate<JsonNode> condition)
      throws Exception {
    while (!readNodes(cluster)
        .valueStream()
        .map(node -> node.at("/totals/encryption"))
        .allMatch(condition)) {
      Thread.sleep(100);
    }
  }

  private static JsonNode readNodes(LocalCluster cluster) throws Exception {
    return sendRequest(cluster, "GET", "/_cluster/status", "").required("nodes");
  }

  private static JsonNode sendRequest(LocalCluster cluster, String method, String path, String body)
      throws Exception {
    LocalCluster.Reply reply = cluster.send(0, ADMIN, method, path, body.replace('\'', '"'));
    return reply.expectStatus(Math.min(reply.getStatus(), 202));
  }

  private static void replaceInConfig(LocalCluster cluster, String text, String replacement)
      throws IOException {
    Path file = cluster.getConfigFile(0);
    assertThat(file).content().contains(text);
    Files.writeString(file, Files.readString(file).replace(text, replacement));
  }

  private boolean containsText(String text) throws IOException {
    return LocalCluster.readAllFiles(directory).values().stream()
        .anyMatch(content -> content.contains(text));
  }

  /** Returns those of {@code texts} that a file holds without decryption. */
  private List<String> findStoredTexts(List<String> texts) throws IOException {
    Map<Path, String> files = readStoredFiles();
    return texts.stream()
        .filter(text -> files.values().stream().anyMatch(bytes -> bytes.contains(text)))
        .toList();
  }

  private Map<Path, String> readStoredFiles() throws IOException {
    Map<Path, String> files = new TreeMap<>();
    try {
      for (Path path : DataDirectory.listFiles(directory)) {
        if (directory.relativize(path).toString().matches("node./(data.*|pid)")) {
          files.put(path, Files.readString(path, ISO_8859_1));
        }
      }
    } catch (NoSuchFileException _) {
      return readStoredFiles();
    }
    return files;
  }

  private static String getId(String hexKey) {
    return new WrappingKey(HexFormat.of().parseHex(hexKey)).computeId();
  }
}
