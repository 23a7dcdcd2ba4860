package io.purgedb.system;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestDocument;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.harness.ThreeNodeTestBase;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node without a quorum answers 503, and serves again when its peers return. */
class QuorumTest extends ThreeNodeTestBase {
  @Test
  void answers503WhileBothPeersAreKilled() {
    assertUnavailableDuringFault(TestNode::killProcess);
  }

  @Test
  void answers503WhileBothPeersArePaused() {
    assertUnavailableDuringFault(TestNode::pauseProcess);
  }

  /** These requests read no copy, so only the expiry of the lease refuses them. */
  private void assertUnavailableWithoutLease(TestNode node) {
    Polling.waitUntil(
        "the lease to expire",
        () -> node.sendRequest("HEAD", "/" + database.getName(), null),
        reply -> reply.status() == 503);

    node.sendRequest("GET", database.getPath("_security"), null).expectStatus(503);
    node.sendRequest("POST", database.getPath("_ensure_full_commit"), Map.of()).expectStatus(503);
    node.sendRequest("POST", database.getPath("_explain"), Map.of("selector", Map.of()))
        .expectStatus(503);
    Map<String, Object> query = Map.of("selector", Map.of(), "limit", 0);
    node.sendRequest("POST", database.getPath("_find"), query).expectStatus(503);
    node.sendRequest("GET", database.getPath("_routing"), null).expectStatus(503);
    node.sendRequest("POST", database.getPath("_compact"), Map.of()).expectStatus(503);
  }

  private void assertUnavailableDuringFault(Consumer<TestNode> fault) {
    TestNode node = cluster.getNode(0);
    TestDocument document = database.saveDocument(node, "patient");
    fault.accept(cluster.getNode(1));
    fault.accept(cluster.getNode(2));

    Stream<Supplier<Reply>> requests =
        Stream.of(
            () -> node.sendRequest("GET", database.getPath(document.id()), null),
            () -> node.sendRequest("GET", database.getPath(document.id() + "?r=1"), null),
            () -> node.sendRequest("GET", database.getPath("absent"), null),
            () -> node.sendRequest("PUT", database.getPath("unsaved?w=1"), Map.of()),
            () -> node.sendRequest("POST", database.getPath("_purge"), Map.of("absent", "*")),
            () -> node.sendRequest("GET", database.getPath("_all_docs"), null),
            () -> node.sendRequest("GET", database.getPath("_changes"), null),
            () -> node.sendRequest("GET", database.getPath("_purge_consumers"), null),
            () -> node.sendRequest("GET", database.getQueryPath(document.term()), null));
    // Concurrent, because each request to a paused peer lasts until the server's timeout.
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<Reply>> replies =
          requests.map(request -> CompletableFuture.supplyAsync(request, executor)).toList();
      replies.forEach(reply -> reply.join().expectStatus(503));
    }
    Polling.waitUntil(
        "/_up to answer 503",
        () -> node.sendRequest("GET", "/_up", null),
        reply -> reply.status() == 503);
    assertUnavailableWithoutLease(node);
    node.sendRequest("GET", "/_cluster/status", null).expectStatus(200);

    cluster.restoreNodes();
    node.sendUntilDefinite("GET", database.getPath(document.id()), null).expectStatus(200);
    database.saveDocument(node, document.id());
  }
}
