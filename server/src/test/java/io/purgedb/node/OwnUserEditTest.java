package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/**
 * No edit of its own document lets a user resist an administrator who writes that document back.
 */
@Timeout(120)
final class OwnUserEditTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new LocalCluster(directory, 1).startNodes();
    cluster.createDatabase("_users");
  }

  @AfterAll
  static void closeCluster() throws Exception {
    cluster.close();
  }

  @Test
  void administratorRewritesAUserAtTheSizeLimit() throws Exception {
    Map<String, String> user = cluster.createUser("padded", "clinic");
    int freeBytes = (64 << 10) - readUser("padded").toString().length();
    writeUser(user, "padded", readUser("padded").put("note", "x".repeat(freeBytes + 1000)), 413);
    writeUser(user, "padded", readUser("padded").put("note", "x".repeat(freeBytes + 50)), 201);

    ObjectNode demoted = readUser("padded");
    demoted.putArray("roles");

    writeUser(ADMIN, "padded", demoted, 201);
  }

  @Test
  void liveRevisionStoresNoSurvivor() throws Exception {
    Map<String, String> user = cluster.createUser("marked");
    ObjectNode body = readUser("marked");

    writeUser(user, "marked", body.set("surviving_rev", body.get("_rev")), 201);

    assertThat(readUser("marked").has("surviving_rev")).isFalse();
  }

  @Test
  void deletionIgnoresTheSurvivorThatAnEarlierReleaseStored() throws Exception {
    Map<String, String> user = createMarkedUser("direct");

    writeUser(ADMIN, "direct", readUser("direct").put("_deleted", true), 201);

    cluster.sendGet(0, user, "/_session").expectStatus(401);
  }

  @Test
  void replicatedDeletionWithACopiedSurvivorLocksOutALateEdit() throws Exception {
    Map<String, String> user = createMarkedUser("replicated");
    ObjectNode tombstone = createChild(readUser("replicated?revs=true"), "b").put("_deleted", true);
    writeUser(user, "replicated", readUser("replicated").put("note", "late"), 201);

    writeUser(ADMIN, "replicated?new_edits=false", tombstone, 201);

    cluster.sendGet(0, user, "/_session").expectStatus(401);
  }

  /** Replicates a live revision that names its parent as the survivor. */
  private static Map<String, String> createMarkedUser(String name) throws Exception {
    Map<String, String> user = cluster.createUser(name);
    ObjectNode body = readUser(name + "?revs=true");
    body.set("surviving_rev", body.get("_rev"));
    writeUser(ADMIN, name + "?new_edits=false", createChild(body, "a"), 201);
    return user;
  }

  private static ObjectNode createChild(ObjectNode parent, String digit) {
    ObjectNode history = parent.withObjectProperty("_revisions");
    int generation = history.get("start").intValue() + 1;
    history.put("start", generation).withArrayProperty("ids").insert(0, digit.repeat(32));
    return parent.put("_rev", generation + "-" + digit.repeat(32));
  }

  private static ObjectNode readUser(String suffix) throws Exception {
    return (ObjectNode)
        cluster.sendGet(0, ADMIN, "/_users/org.couchdb.user:" + suffix).expectStatus(200);
  }

  private static void writeUser(
      Map<String, String> caller, String suffix, ObjectNode body, int expectedStatus)
      throws Exception {
    cluster
        .send(0, caller, "PUT", "/_users/org.couchdb.user:" + suffix, body.toString())
        .expectStatus(expectedStatus);
  }
}
