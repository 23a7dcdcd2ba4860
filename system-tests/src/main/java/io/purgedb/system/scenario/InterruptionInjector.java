package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestCluster;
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
import java.util.stream.IntStream;

/**
 * Interrupts the cluster's jobs with a {@link DeviceFault} of one, two or all nodes. Each job has a
 * database and an erasure order of its own, while the recorded clients continue.
 */
record InterruptionInjector(
    TestCluster cluster,
    Membership membership,
    Recorder recorder,
    Random random,
    Consumer<String> log) {
  private enum Job {
    ORDER,
    /** The fault follows the state {@code erased}, so it would undo an unsynced overwrite. */
    FINISHED_ORDER,
    RESTORE,
    DELETION,
    MOVE
  }

  private static final int LATER_DOCUMENT_COUNT = 12;

  /** Leaves every node serving. */
  void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      List<Job> jobs = new ArrayList<>(List.of(Job.values()));
      Collections.shuffle(jobs, random);
      jobs.forEach(this::runJob);
    }
  }

  private void runJob(Job job) {
    List<TestNode> entryNodes =
        membership.listInitialIndexes().stream().map(cluster::getNode).toList();
    TestNode node = entryNodes.get(random.nextInt(entryNodes.size()));
    log.accept("Interrupted %s on %s".formatted(job, node));
    OrderCase orderCase = new OrderCase(node);
    Reply order =
        switch (job) {
          case ORDER -> interruptOrder(orderCase, node);
          case FINISHED_ORDER -> interruptFinishedOrder(orderCase, node);
          case RESTORE -> interruptRestore(orderCase, node);
          case DELETION -> interruptDeletion(orderCase, node);
          case MOVE -> {
            membership.startChangeWithoutDiskLoss(recorder);
            ActiveFault.sleepUpTo(Duration.ofSeconds(3), random);
            yield interruptOrder(orderCase, node);
          }
        };
    assertThat(orderCase.waitForState(node, order, "running", "saved")).isEqualTo("erased");
    orderCase.assertMatchesErased(membership.listMembers());
    orderCase.assertMatchesUnreadable(entryNodes);
    orderCase.assertMatchesRefused(entryNodes);
    orderCase.assertOthersSpared(entryNodes);
    orderCase.deleteDatabase(node);
    membership.finishChange(recorder);
  }

  private Reply interruptOrder(OrderCase orderCase, TestNode node) {
    Reply order = orderCase.submitOrder(node);
    ActiveFault.sleepUpTo(Duration.ofMillis(random.nextBoolean() ? 20 : 1_000), random);
    stopRandomNodes();
    membership.restoreMembers();
    return order;
  }

  private Reply interruptFinishedOrder(OrderCase orderCase, TestNode node) {
    Reply order = orderCase.submitOrder(node);
    assertThat(orderCase.waitForState(node, order, "running", "saved")).isEqualTo("erased");
    DeviceFault.POWER_LOSS.stopNodes(membership.listMembers());
    orderCase.assertMatchesErased(membership.listMembers());
    membership.restoreMembers();
    assertThat(orderCase.waitForState(node, order)).isEqualTo("erased");
    return order;
  }

  /** The restore must remove all later documents or none, and all if its command succeeds. */
  private Reply interruptRestore(OrderCase orderCase, TestNode node) {
    String name = orderCase.database.getName();
    String backupFile = cluster.getDirectory().resolve(name + ".backup").toString();
    node.runCommand(0, "backup", name, backupFile);
    List<String> laterPaths =
        IntStream.range(0, LATER_DOCUMENT_COUNT)
            .mapToObj(index -> orderCase.database.getPath("later" + index))
            .toList();
    laterPaths.forEach(path -> node.putDocument(path, Map.of()));
    Reply order = orderCase.submitOrder(node);
    assertThat(orderCase.waitForState(node, order, "running")).isIn("saved", "erased");

    Process restore = node.startCommand("restore", backupFile, "--replace");
    Polling.waitUntil(
        "the start of the restore",
        () -> isRestoring(node, name) || !restore.isAlive(),
        hasStarted -> hasStarted);
    ActiveFault.sleepUpTo(Duration.ofMillis(1_500), random);
    stopRandomNodes();
    membership.restoreMembers();
    int exitCode = waitForExit(restore);
    if (exitCode != 0) {
      waitForExit(node.startCommand("abort-restore", name));
    }
    Polling.waitUntil(
        "the end of the restore", () -> isRestoring(node, name), isRestoring -> !isRestoring);

    List<Integer> statuses =
        laterPaths.stream()
            .map(path -> node.sendUntilDefinite("GET", path, null).status())
            .distinct()
            .toList();
    log.accept("restore exited with %d; later documents get %s".formatted(exitCode, statuses));
    assertThat(statuses)
        .as("statuses of the documents that the backup lacks")
        .hasSize(1)
        .isSubsetOf(exitCode == 0 ? List.of(404) : List.of(200, 404));
    return order;
  }

  private static boolean isRestoring(TestNode node, String name) {
    return node.sendUntilDefinite("GET", "/_restores", null).expectStatus(200).has(name);
  }

  private static int waitForExit(Process command) {
    Polling.waitUntil("the exit of " + command.info(), command::isAlive, isAlive -> !isAlive);
    return command.exitValue();
  }

  private Reply interruptDeletion(OrderCase orderCase, TestNode node) {
    Reply order = orderCase.submitOrder(node);
    assertThat(orderCase.waitForState(node, order, "running")).isIn("saved", "erased");
    CompletableFuture<Reply> deletion =
        CompletableFuture.supplyAsync(
            () -> node.sendRequest("DELETE", "/" + orderCase.database.getName(), null),
            Thread::startVirtualThread);
    ActiveFault.sleepUpTo(Duration.ofMillis(500), random);
    stopRandomNodes();
    membership.restoreMembers();
    log.accept("The deletion got " + deletion.join().status());
    orderCase.recreateDatabase(node);
    return order;
  }

  private void stopRandomNodes() {
    List<TestNode> members = new ArrayList<>(membership.listMembers());
    Collections.shuffle(members, random);
    List<TestNode> nodes =
        random.nextBoolean() ? members : members.subList(0, random.nextInt(1, 3));
    DeviceFault fault = random.nextInt(3) == 0 ? DeviceFault.IO_ERROR : DeviceFault.POWER_LOSS;
    log.accept(fault + " of " + nodes);
    fault.stopNodes(nodes);
  }
}
