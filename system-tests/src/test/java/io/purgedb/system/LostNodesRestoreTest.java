package io.purgedb.system;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The documented recovery by deletion and restore, after two of three machines are destroyed. */
class LostNodesRestoreTest extends BackupTestBase {
  @Test
  void restoreAcceptsTheLossOnceTheNodesAreConfirmedAsStopped() {
    sendRequest("PUT", "record", Map.of(), 201);
    String time = parseTime(node.runCommand(0, "backup", name, backup));
    List<TestNode> lostNodes = cluster.getNodes().subList(1, 3);
    for (TestNode lost : lostNodes) {
      lost.killProcess();
      lost.getFiles().deleteMarkers();
      lost.getFiles().deleteData();
    }
    for (String nodeId : List.of("1", "2")) {
      Polling.waitUntil(
          "the declaration of node " + nodeId,
          () ->
              node.sendRequest(
                  "POST", "/_cluster/declare_lost?accept_loss=true&node=" + nodeId, null),
          reply -> reply.status() == 200);
    }
    lostNodes.forEach(TestNode::startProcess);
    Polling.waitUntil(
        "the start of the deletion",
        this::requestDeletion,
        status -> status == 200 || status == 202);
    Polling.waitUntil(
        "the loss of every shard",
        () -> node.sendRequest("POST", "/_cluster/accept_loss?dry_run=true", null),
        reply -> reply.body().path("shards").size() == 2);

    node.runCommand(
        0,
        "restore",
        backup,
        "--registry",
        backup,
        "--confirm-registry-time",
        time,
        "--confirm-stopped");

    sendRequest("GET", "record", null, 200);
  }

  /** First accepts the loss of the metadata, and of no shard. */
  private int requestDeletion() {
    if (node.sendRequest("POST", "/_cluster/accept_loss?dry_run=true", null)
        .body()
        .toString()
        .contains("metadata is lost")) {
      node.sendRequest("POST", "/_cluster/accept_loss", null);
    }
    return node.sendRequest("DELETE", "/" + name, null).status();
  }
}
