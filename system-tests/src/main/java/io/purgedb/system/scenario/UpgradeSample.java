package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.TestNode;
import java.util.List;
import java.util.Map;
import java.util.Random;
import tools.jackson.databind.JsonNode;

/**
 * A database with the content that the model of {@code TestDatabase} lacks: a conflict, a
 * tombstone, attachments, a local document and settings.
 *
 * @param expectedBodies the earlier release's response for each of {@link #PATHS}
 */
record UpgradeSample(String backupFile, List<JsonNode> expectedBodies) {
  private static final List<String> PATHS =
      List.of(
          "/sample/conflicted?open_revs=all&revs=true",
          "/sample/deleted?open_revs=all&revs=true",
          "/sample/attached?attachments=true",
          "/sample/_local/settings",
          "/sample/_security",
          "/sample/_revs_limit");

  static UpgradeSample createAndBackUp(TestNode node) {
    // 412 follows an attempt that took effect without a verdict.
    assertThat(node.sendUntilDefinite("PUT", "/sample?q=2", null).status()).isIn(201, 412);
    node.sendUntilDefinite("PUT", "/sample/_revs_limit", 50).expectStatus(200);
    node.sendUntilDefinite(
            "PUT", "/sample/_security", Map.of("members", Map.of("roles", List.of("clinic"))))
        .expectStatus(200);
    for (String digit : List.of("a", "b")) {
      node.putDocument(
          "/sample/conflicted?new_edits=false",
          Map.of("_rev", "1-" + digit.repeat(32), "branch", digit));
    }
    String parentRevision = node.putDocument("/sample/deleted", Map.of());
    node.putDocument("/sample/deleted", Map.of("_rev", parentRevision, "_deleted", true));
    node.putDocument(
        "/sample/attached",
        Map.of(
            "_attachments",
            Map.of("inline", createAttachment(100), "chunked", createAttachment(600_000))));
    node.putDocument("/sample/_local/settings", Map.of("name", "Zoë"));
    String backupFile = node.getDirectory().resolveSibling("sample.backup").toString();
    node.runCommand(0, "backup", "sample", backupFile);
    return new UpgradeSample(backupFile, readBodies(node));
  }

  void assertUnchanged(TestNode node) {
    assertThat(readBodies(node)).as("%s through %s", PATHS, node).isEqualTo(expectedBodies);
  }

  private static Map<String, Object> createAttachment(int sizeBytes) {
    byte[] data = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(data);
    return Map.of("content_type", "application/octet-stream", "data", data);
  }

  private static List<JsonNode> readBodies(TestNode node) {
    return PATHS.stream()
        .map(path -> node.sendUntilDefinite("GET", path, null).expectStatus(200))
        .toList();
  }
}
