package io.purgedb.simulator;

import io.purgedb.simulator.check.Checkers;
import io.purgedb.simulator.check.ReportsMatchTrueState;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.FaultInjector;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.DocumentHistory;
import io.purgedb.simulator.history.History;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.workload.Requests;
import io.purgedb.simulator.workload.Workload;
import io.purgedb.simulator.workload.WorkloadClient;
import io.purgedb.testing.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An indexed database on a simulated cluster, with a client whose responses are all checked. */
public final class Simulation {
  private static final int REQUEST_COUNT = 200;
  private static final int SEQUENTIAL_EDIT_COUNT = 80;
  private static final int SEQUENTIAL_SEED_PERIOD = 8;

  public final Scheduler scheduler;
  public final SimulatedCluster cluster;
  public final History history;
  public final WorkloadClient client;
  public final Checkers checkers;

  /** {@code traceOutput} receives a line for each request, response and fault, unless null. */
  public Simulation(
      long seed,
      Function<RandomGenerator, ClusterConfig> configFactory,
      @Nullable Consumer<String> traceOutput) {
    scheduler = new Scheduler(seed);
    cluster =
        new SimulatedCluster(scheduler, configFactory.apply(scheduler.createRandom()), traceOutput);
    cluster.trace(cluster.config);
    history = new History(cluster.getDatabase());
    client = new WorkloadClient(cluster, history);
    checkers = new Checkers(cluster, history);
    if (!scheduler.await(client.createTextIndex(cluster.nodes.getFirst()))) {
      throw new AssertionError("the design document was not saved on a healthy cluster");
    }
  }

  /** Runs random requests under random faults, and then {@link #checkConvergence}. */
  public static Simulation runRandom(long seed, @Nullable Consumer<String> traceOutput) {
    return runRandom(new Simulation(seed, ClusterConfig::createRandom, traceOutput), seed);
  }

  /** As the other overload, on a new {@code simulation} with that {@code seed}. */
  public static Simulation runRandom(Simulation simulation, long seed) {
    FaultInjector faults = new FaultInjector(simulation.cluster);
    Workload workload = new Workload(simulation.cluster, simulation.history, simulation.client);
    if (seed % SEQUENTIAL_SEED_PERIOD == 0) {
      workload.runSequentialEdits(SEQUENTIAL_EDIT_COUNT);
    }
    ReportsMatchTrueState reports = new ReportsMatchTrueState(simulation.cluster);
    reports.startChecks();
    faults.start();
    workload.start(REQUEST_COUNT);
    simulation.scheduler.runUntil(workload::hasSentAllRequests);
    faults.stop();
    if (!simulation.scheduler.tryRunUntil(
        () -> workload.getPendingCount() == 0, Requests.TIMEOUT)) {
      throw new InvariantViolation("I1", "after " + Requests.TIMEOUT, "a request has no response");
    }
    simulation.checkConvergence();
    reports.checkFinalState();
    return simulation;
  }

  /** Checks that the copies converge and erase, and that every kind of request succeeds. */
  public void checkConvergence() {
    checkers.checkFinalState();
    for (SimulatedNode node : cluster.listUnfencedNodes()) {
      awaitSuccess(() -> client.listDocuments(node));
      awaitSuccess(() -> client.searchAll(node));
      awaitSuccess(() -> client.followChanges(node, Long.MAX_VALUE));
    }
    for (DocumentHistory document : history.getDocuments()) {
      awaitSuccess(
          () -> client.readDocument(cluster.listUnfencedNodes().getLast(), document, true));
    }
  }

  /** See {@link Requests#awaitSuccess}. */
  public void awaitSuccess(Supplier<CompletableFuture<Boolean>> request) {
    new Requests(cluster).awaitSuccess(request);
  }
}
