package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static io.purgedb.node.LocalCluster.ANONYMOUS;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.proof.ReceiptSigner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Timeout(600)
final class SecretRotationTest {
  private static final int NODE_COUNT = 3;

  @TempDir private Path directory;

  @Test
  void secretRotatesOneNodeAtATimeAndKeepsSessionsMarkersAndTheReceiptKey() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, NODE_COUNT).startNodes()) {
      cluster.createDatabase("records");
      JsonNode receiptKey = readKeys(cluster);
      String cookie =
          parseCookie(
              cluster.send(
                  0,
                  ANONYMOUS,
                  "POST",
                  "/_session",
                  "{\"name\":\"admin\",\"password\":\"secret\"}"));
      String firstCookie = cookie;
      NodeConfig original = NodeConfigFile.read(cluster.getConfigFile(0));
      String oldSecret = original.cluster().secret();
      String newSecret = UUID.randomUUID().toString();
      Map<Integer, Node> nodes = new HashMap<>();
      int startCount = NODE_COUNT;
      Files.writeString(original.computeMarkerDirectory().resolve("probe"), "");

      for (List<String> secrets :
          List.of(
              List.of(oldSecret, newSecret),
              List.of(newSecret, oldSecret),
              List.of(newSecret, ""))) {
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
          nodes.getOrDefault(nodeId, cluster.getNode(nodeId)).close();
          setSecrets(cluster.getConfigFile(nodeId), secrets);
          cluster.startNode(nodeId);
          nodes.put(nodeId, cluster.getNode(startCount++));

          // A quorum read on each node needs a peer, whichever secret that one proves.
          for (int readerId = 0; readerId < NODE_COUNT; readerId++) {
            cluster.waitUntilAvailable(readerId, "/records/absent");
          }
          LocalCluster.Reply reply = useSession(cluster, nodeId, cookie);
          reply.expectStatus(200);
          cookie = reply.findHeader("Set-Cookie") == null ? cookie : parseCookie(reply);
        }
      }

      assertThat(readKeys(cluster)).isEqualTo(receiptKey);
      useSession(cluster, 0, firstCookie).expectStatus(401);
      assertThat(original.computeMarkerDirectory()).doesNotExist();
      assertThat(NodeConfigFile.read(cluster.getConfigFile(0)).computeMarkerDirectory())
          .isDirectoryContaining("glob:**/probe");
    }
  }

  @Test
  void earlierReceiptsVerifyUntilTheirKeyIsRevoked() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1).startNodes()) {
      JsonNode firstKey = readKeys(cluster);
      String secret = NodeConfigFile.read(cluster.getConfigFile(0)).cluster().secret();
      assertThat(firstKey.path("public_key").asString())
          .isNotEqualTo(
              new ReceiptSigner(ReceiptSigner.derivePrivateKey(secret)).formatPublicKey());
      cluster.createDatabase("records");
      String order = "{\"ids\":[\"a\"],\"reference\":\"case\"}";
      String path =
          "/records/_erasures/"
              + cluster
                  .send(0, ADMIN, "POST", "/records/_erasures", order)
                  .expectStatus(202)
                  .path("id")
                  .asString();
      ObjectNode earlier = (ObjectNode) cluster.sendGet(0, ADMIN, path).expectStatus(200);

      JsonNode keys = cluster.send(0, ADMIN, "POST", "/_receipt_key/rotate", "").expectStatus(200);

      ObjectNode later = (ObjectNode) cluster.sendGet(0, ADMIN, path).expectStatus(200);
      assertThat(readKeys(cluster)).isEqualTo(keys);
      assertThat(earlier.path("key_id")).isEqualTo(keys.at("/former_keys/0/key_id"));
      assertThat(later.path("key_id")).isEqualTo(keys.path("key_id"));
      String formerKey = keys.at("/former_keys/0/public_key").asString();
      assertThat(ReceiptSigner.isAuthentic(earlier, formerKey)).isTrue();
      assertThat(ReceiptSigner.isAuthentic(later, formerKey)).isFalse();
      assertThat(ReceiptSigner.isAuthentic(later, keys.path("public_key").asString())).isTrue();

      revokeKey(cluster, later).expectStatus(404);
      assertThat(revokeKey(cluster, earlier).expectStatus(200).path("former_keys")).isEmpty();
    }
  }

  /** Waits until the metadata group, which lists the logouts, has a leader again. */
  private static LocalCluster.Reply useSession(LocalCluster cluster, int nodeId, String cookie)
      throws Exception {
    while (true) {
      LocalCluster.Reply reply = cluster.sendGet(nodeId, Map.of("Cookie", cookie), "/_uuids");
      if (reply.getStatus() != 503) {
        return reply;
      }
      Thread.sleep(20);
    }
  }

  private static LocalCluster.Reply revokeKey(LocalCluster cluster, JsonNode receipt)
      throws Exception {
    return cluster.send(
        0, ADMIN, "DELETE", "/_receipt_key/" + receipt.path("key_id").asString(), "");
  }

  private static JsonNode readKeys(LocalCluster cluster) throws Exception {
    cluster.waitUntilAvailable(0, "/_receipt_key");
    return cluster.sendGet(0, ADMIN, "/_receipt_key").expectStatus(200);
  }

  private static String parseCookie(LocalCluster.Reply reply) {
    return reply.findHeader("Set-Cookie").replaceFirst(";.*", "");
  }

  private static void setSecrets(Path configFile, List<String> secrets) throws Exception {
    Files.writeString(
        configFile,
        Files.readString(configFile)
            .replaceFirst(
                "  secret: .*\n(  alternate_secret: .*\n)?",
                "  secret: '%s'\n  alternate_secret: '%s'\n"
                    .formatted(secrets.getFirst(), secrets.getLast())));
  }
}
