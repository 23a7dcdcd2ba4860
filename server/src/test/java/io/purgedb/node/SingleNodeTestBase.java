package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** One node for the class, and a new partitioned database with one shard for each test. */
@Timeout(240)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SingleNodeTestBase {
  LocalCluster cluster;
  String databasePath;
  private int databaseCount;

  @BeforeAll
  @Timeout(120)
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new LocalCluster(directory, 1);
    cluster.startNodes().createDatabase("_users");
  }

  @BeforeEach
  void createDatabase() throws Exception {
    databasePath = "/db" + ++databaseCount;
    sendJson("PUT", "?q=1&partitioned=true", "", 201);
    cluster.waitUntilAvailable(0, databasePath);
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.close();
  }

  /** Sends {@code body} as the administrator, with double quotes in place of its single ones. */
  JsonNode sendJson(String method, String suffix, String body, int expectedStatus)
      throws Exception {
    return sendAs(ADMIN, method, suffix, body).expectStatus(expectedStatus);
  }

  LocalCluster.Reply sendAs(Map<String, String> user, String method, String suffix, String body)
      throws Exception {
    return cluster.send(0, user, method, databasePath + suffix, body.replace('\'', '"'));
  }

  /** Returns the new revision. */
  String putDocument(String suffix, String body) throws Exception {
    return sendJson("PUT", suffix, body, 201).path("rev").stringValue();
  }
}
