package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Creates and purges one id in turn. It is the only writer, so each read has one valid answer.
 * After a request with an unknown outcome it continues with a new id.
 */
final class RecreationClient {
  private final TestDatabase database;
  private final List<TestNode> nodes;
  private final RandomGenerator random;
  private String id;
  private @Nullable String revision;
  private int purgeCount;

  RecreationClient(TestDatabase database, List<TestNode> nodes, RandomGenerator random) {
    this.database = database;
    this.nodes = nodes;
    this.random = random;
    id = "recreated" + random.nextLong();
  }

  int getPurgeCount() {
    return purgeCount;
  }

  void runOperation() {
    boolean isPurge = revision != null;
    Reply reply =
        revision != null
            ? selectNode()
                .sendRequest(
                    "POST",
                    database.getPath("_purge"),
                    Map.of(id, random.nextBoolean() ? "*" : List.of(revision)))
            : selectNode()
                .sendRequest("PUT", database.getPath(id), Map.of("notes", random.nextInt(2)));
    if (!reply.isDefinite()) {
      id = "recreated" + random.nextLong();
      revision = null;
      return;
    }
    reply.expectStatus(201);
    if (isPurge) {
      revision = null;
      purgeCount++;
    } else {
      revision = reply.body().required("rev").stringValue();
      // A delayed message of the previous purge arrives meanwhile.
      Polling.sleepFor(Duration.ofMillis(random.nextInt(1_000)));
    }
    Reply read = selectNode().sendRequest("GET", getReadPath(), null);
    if (read.isDefinite()) {
      assertReply(read);
    }
  }

  void assertStateOnAllNodes() {
    nodes.forEach(node -> assertReply(node.sendUntilDefinite("GET", getReadPath(), null)));
  }

  private void assertReply(Reply read) {
    assertThat(read.expectStatus(revision == null ? 404 : 200).path("_rev").stringValue(null))
        .as("%s", read)
        .isEqualTo(revision);
    assertThat(read.body().has("_conflicts")).as("%s", read).isFalse();
  }

  private String getReadPath() {
    return database.getPath(id + "?conflicts=true");
  }

  private TestNode selectNode() {
    return nodes.get(random.nextInt(nodes.size()));
  }
}
