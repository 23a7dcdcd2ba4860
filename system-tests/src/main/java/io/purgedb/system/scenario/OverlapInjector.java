package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.recorder.Recorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Makes operations overlap that random faults rarely combine, with seeded timing. Each overlap
 * checks a database of its own, while the recorded clients continue.
 */
final class OverlapInjector {
  enum Overlap {
    /**
     * Ids are purged and created again while one link at a time holds messages past their answers.
     */
    DELAYED_REQUESTS,
    /** An order starts on a node whose copies have unsaved deletions and updates of the matches. */
    ORDER_WITH_UNSAVED_LEAVES,
    ORDER_DURING_RESTORE,
    ORDER_DURING_DELETION,
    ORDER_DURING_MOVE,
    DISK_LOSS_DURING_MOVE
  }

  private static final int RECREATION_CLIENT_COUNT = 16;
  private static final int BLOCKED_LINK_COUNT = 12;

  private final TestCluster cluster;
  private final Membership membership;
  private final Recorder recorder;
  private final Random random;
  private final Consumer<String> log;

  OverlapInjector(
      TestCluster cluster,
      Membership membership,
      Recorder recorder,
      Random random,
      Consumer<String> log) {
    this.cluster = cluster;
    this.membership = membership;
    this.recorder = recorder;
    this.random = random;
    this.log = log;
  }

  /** Leaves every node serving. */
  void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      List<Overlap> overlaps = new ArrayList<>(List.of(Overlap.values()));
      Collections.shuffle(overlaps, random);
      for (Overlap overlap : overlaps) {
        List<Integer> indexes = new ArrayList<>(membership.listInitialIndexes());
        Collections.shuffle(indexes, random);
        runOverlap(overlap, indexes.get(0), indexes.get(1));
        membership.finishChange(recorder);
      }
    }
  }

  private void runOverlap(Overlap overlap, int nodeIndex, int peerIndex) {
    log.accept("%s on node%d, with peer node%d".formatted(overlap, nodeIndex, peerIndex));
    TestNode node = cluster.getNode(nodeIndex);
    TestNode peer = cluster.getNode(peerIndex);
    switch (overlap) {
      case DELAYED_REQUESTS -> delayRequests(node);
      case ORDER_WITH_UNSAVED_LEAVES -> orderWithUnsavedLeaves(nodeIndex, peerIndex);
      case ORDER_DURING_RESTORE -> orderDuringRestore(node, peer);
      case ORDER_DURING_DELETION -> orderDuringDeletion(node, peer);
      case ORDER_DURING_MOVE -> orderDuringMove(node);
      case DISK_LOSS_DURING_MOVE -> loseDiskDuringMove(nodeIndex, peerIndex);
    }
  }

  private void delayRequests(TestNode node) {
    TestDatabase database = TestDatabase.createDatabase(List.of(node.getEndpoint()), 4);
    List<RecreationClient> clients =
        Stream.generate(
                () ->
                    new RecreationClient(
                        database, membership.listMembers(), new Random(random.nextLong())))
            .limit(RECREATION_CLIENT_COUNT)
            .toList();
    CompletableFuture<Void> faults = startTask(this::blockRandomLinks);
    startTasks(
            clients.stream()
                .map(
                    client ->
                        () -> {
                          while (!faults.isDone()) {
                            client.runOperation();
                          }
                        }))
        .join();
    faults.join();
    ActiveFault.waitRandomly(random);
    clients.forEach(RecreationClient::assertStateOnAllNodes);
    assertThat(clients.stream().mapToInt(RecreationClient::getPurgeCount).sum())
        .as("saved purges")
        .isPositive();
    node.sendUntilDefinite("DELETE", "/" + database.getName(), null);
  }

  /** Each block is too short to close the connection, so its messages arrive late. */
  private void blockRandomLinks() {
    List<Integer> indexes = new ArrayList<>(membership.getMemberIndexes());
    for (int count = 0; count < BLOCKED_LINK_COUNT; count++) {
      Collections.shuffle(indexes, random);
      cluster.getNetwork().blockOneWay(indexes.get(0), indexes.get(1));
      ActiveFault.sleepUpTo(Duration.ofMillis(1_500), random);
      cluster.getNetwork().healLinks();
      ActiveFault.sleepUpTo(Duration.ofSeconds(1), random);
    }
  }

  private void orderWithUnsavedLeaves(int nodeIndex, int peerIndex) {
    TestNode node = cluster.getNode(nodeIndex);
    TestNode peer = cluster.getNode(peerIndex);
    OrderCase orderCase = new OrderCase(node);
    List<Integer> otherIndexes =
        membership.getMemberIndexes().stream().filter(index -> index != nodeIndex).toList();
    ActiveFault fault =
        new ActiveFault(cluster, recorder, random, nodeIndex, peerIndex, membership);
    fault.leaveUnsavedChanges(
        otherIndexes,
        () ->
            startTasks(
                orderCase.revisionByMatchId.entrySet().stream()
                    .map(
                        match -> {
                          Object body =
                              Map.of("_rev", match.getValue(), "_deleted", random.nextBoolean());
                          return () ->
                              peer.sendRequest(
                                  "PUT", orderCase.database.getPath(match.getKey()), body);
                        })));
    fault.endFault();
    node.startProcess();
    node.waitUntilListening();
    cluster.getNetwork().healLinks();
    Reply order = orderCase.submitOrder(node);
    assertThat(orderCase.waitForState(node, order, "running")).isIn("saved", "erased");
    // A match that only the unsaved leaf hid is readable without this node.
    node.killProcess();
    orderCase.assertMatchesUnreadable(otherIndexes.stream().map(cluster::getNode).toList());
    membership.restoreMembers();
    finishOrder(orderCase, node, order, false);
  }

  private void orderDuringRestore(TestNode node, TestNode peer) {
    OrderCase orderCase = new OrderCase(node);
    String name = orderCase.database.getName();
    String backupFile = cluster.getDirectory().resolve(name + ".backup").toString();
    long startNanos = System.nanoTime();
    peer.runCommand(0, "backup", name, backupFile);
    Duration backupDuration = Duration.ofNanos(System.nanoTime() - startNanos);
    CompletableFuture<Void> restore =
        startTask(() -> peer.runCommand(0, "restore", backupFile, "--replace"));
    ActiveFault.sleepUpTo(backupDuration.multipliedBy(2), random);
    Reply order = orderCase.submitOrder(node);
    restore.join();
    finishOrder(orderCase, node, order, true);
  }

  private void orderDuringDeletion(TestNode node, TestNode peer) {
    OrderCase orderCase = new OrderCase(node);
    CompletableFuture<Reply> submission =
        CompletableFuture.supplyAsync(
            () -> orderCase.submitOrder(node), Thread::startVirtualThread);
    ActiveFault.sleepUpTo(Duration.ofMillis(200), random);
    orderCase.recreateDatabase(peer);
    orderCase.reuseMatchIds(peer);
    Reply order = submission.join();
    // 404 means that the order arrived between the deletion and the creation.
    finishOrder(orderCase, node, order.status() == 404 ? orderCase.submitOrder(node) : order, true);
  }

  private void orderDuringMove(TestNode node) {
    OrderCase orderCase = new OrderCase(node);
    membership.startChangeIfStable(recorder);
    ActiveFault.sleepUpTo(Duration.ofSeconds(2), random);
    finishOrder(orderCase, node, orderCase.submitOrder(node), false);
  }

  private void loseDiskDuringMove(int nodeIndex, int peerIndex) {
    membership.startChangeWithoutDiskLoss(recorder);
    // The last member is the source or the target of every move.
    int lostIndex = random.nextBoolean() ? nodeIndex : membership.getMemberIndexes().getLast();
    ActiveFault fault =
        new ActiveFault(cluster, recorder, random, lostIndex, peerIndex, membership);
    fault.wipeDisk();
    fault.endFault();
    cluster.getNetwork().healLinks();
    membership.restoreMembers();
  }

  private void finishOrder(OrderCase orderCase, TestNode node, Reply order, boolean mayFail) {
    String state = orderCase.waitForState(node, order, "running", "saved");
    log.accept("The order is " + state);
    List<TestNode> entryNodes =
        membership.listInitialIndexes().stream().map(cluster::getNode).toList();
    if (!mayFail || !state.equals("failed")) {
      assertThat(state).isEqualTo("erased");
      orderCase.assertMatchesErased(membership.listMembers());
      orderCase.assertMatchesUnreadable(entryNodes);
    }
    orderCase.assertOthersSpared(entryNodes);
    orderCase.deleteDatabase(node);
  }

  private static CompletableFuture<Void> startTask(Runnable task) {
    return CompletableFuture.runAsync(task, Thread::startVirtualThread);
  }

  private static CompletableFuture<Void> startTasks(Stream<Runnable> tasks) {
    return CompletableFuture.allOf(
        tasks.map(OverlapInjector::startTask).toArray(CompletableFuture<?>[]::new));
  }
}
