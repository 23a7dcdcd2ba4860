package io.purgedb.simulator.hold;

import io.purgedb.erasure.Receipt;
import io.purgedb.model.Document;
import io.purgedb.runtime.Futures;
import io.purgedb.simulator.cluster.CachedMetadata;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.Coverage;
import io.purgedb.simulator.cluster.FaultInjector;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.workload.Requests;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link HoldWorkload} under random faults. Any number of nodes may miss a saved hold, which
 * is more than the metadata group permits.
 */
public final class HoldSimulation {
  private static final int REQUEST_COUNT_PER_PATIENT = 14;
  private static final long MAX_GAP_NANOS = Duration.ofMillis(200).toNanos();
  private static final Duration TIMEOUT = Duration.ofMinutes(15);

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final SimulatedCluster cluster;
  private final Requests requests;
  private final HoldWorkload workload;

  private HoldSimulation(long seed, @Nullable Consumer<String> traceOutput) {
    scheduler = new Scheduler(seed);
    random = scheduler.createRandom();
    cluster = new SimulatedCluster(scheduler, ClusterConfig.createRandom(random), traceOutput);
    requests = new Requests(cluster);
    workload = new HoldWorkload(cluster);
  }

  /** {@code traceOutput} receives a line for each request, response and fault, unless null. */
  public static SimulatedCluster runRandom(long seed, @Nullable Consumer<String> traceOutput) {
    HoldSimulation simulation = new HoldSimulation(seed, traceOutput);
    simulation.runWorkload();
    simulation.checkRetainedTargets();
    simulation.checkErasureAfterRelease();
    return simulation.cluster;
  }

  private void runWorkload() {
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    workload.createDocuments();
    FaultInjector faults = new FaultInjector(cluster);
    faults.start();
    List<CompletableFuture<Boolean>> responses = new ArrayList<>();
    for (int count = 0; count < HoldWorkload.PATIENT_COUNT * REQUEST_COUNT_PER_PATIENT; count++) {
      if (random.nextInt(8) == 0) {
        CachedMetadata metadata = workload.pickNode().metadata;
        metadata.setConnected(false);
        scheduler.schedule(random.nextLong(8 * MAX_GAP_NANOS), () -> metadata.setConnected(true));
      }
      responses.add(workload.sendRandomRequest(count / REQUEST_COUNT_PER_PATIENT));
      scheduler.runFor(Duration.ofNanos(random.nextLong(MAX_GAP_NANOS >> random.nextInt(4))));
    }
    faults.stop();
    if (!scheduler.tryRunUntil(Futures.awaitAll(responses)::isDone, TIMEOUT)) {
      throw new InvariantViolation("I1", "after " + TIMEOUT, "a request has no response");
    }
  }

  private void checkRetainedTargets() {
    // An order notices a release within a few seconds of the end of the faults.
    Predicate<Receipt> isSettled =
        receipt ->
            receipt.state() == Receipt.State.HELD
                && receipt.retainedCount() > 0
                && receipt.legalHolds().stream()
                    .allMatch(name -> cluster.getDatabase().getHolds().findHold(name) != null);
    for (Receipt receipt : awaitReceipts(isSettled).stream().filter(isSettled).toList()) {
      cluster.coverage.record(Coverage.Event.HELD_ORDER);
      List<Document> targets = new ArrayList<>();
      workload
          .getOrder(receipt)
          .ids
          .forEach(id -> requests.awaitSuccess(() -> workload.readDocument(id, targets::add)));
      targets.removeIf(target -> target.leaves().isEmpty());
      if (targets.size() > receipt.retainedCount()
          || !targets.stream().allMatch(cluster.getDatabase().getHolds()::coversDocument)) {
        throw new InvariantViolation("I22", receipt, "has an uncounted or unheld target");
      }
    }
    readAllDocuments();
  }

  private void checkErasureAfterRelease() {
    workload.history.holds.forEach(hold -> requests.awaitSuccess(() -> workload.releaseHold(hold)));
    for (Receipt receipt : awaitReceipts(_ -> false)) {
      if (receipt.state() == Receipt.State.ERASED) {
        workload.getOrder(receipt).ids.forEach(this::checkErased);
      }
    }
    readAllDocuments();
  }

  private void checkErased(String id) {
    for (SimulatedNode node : cluster.listUnfencedNodes()) {
      if (!node.mayHaveLostData()
          && workload.history.writes.stream()
              .anyMatch(write -> write.ids.contains(id) && node.disk.containsText(write.marker))) {
        throw new InvariantViolation("I15", node, "has a revision of the erased document " + id);
      }
    }
  }

  private void readAllDocuments() {
    workload.idsByPatient.values().stream()
        .flatMap(List::stream)
        .forEach(id -> requests.awaitSuccess(() -> workload.readDocument(id)));
  }

  /** Returns the receipts once each is final, or {@code isSettled} accepts it. */
  private List<Receipt> awaitReceipts(Predicate<Receipt> isSettled) {
    long deadlineNanos = scheduler.getNanos() + TIMEOUT.toNanos();
    for (Duration delay = Duration.ofSeconds(2); ; delay = delay.plusSeconds(1)) {
      scheduler.runFor(delay);
      List<Receipt> receipts = new ArrayList<>();
      requests.awaitSuccess(() -> workload.listReceipts(receipts));
      Optional<Receipt> unfinished =
          receipts.stream()
              .filter(receipt -> receipt.erasedAt() == null && !isSettled.test(receipt))
              .findFirst();
      if (unfinished.isEmpty()) {
        return receipts;
      }
      if (scheduler.getNanos() > deadlineNanos) {
        throw new InvariantViolation(
            "I22", "unfinished after " + TIMEOUT, unfinished.get().toString());
      }
    }
  }
}
