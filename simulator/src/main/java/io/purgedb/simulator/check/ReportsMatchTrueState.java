package io.purgedb.simulator.check;

import static java.util.Objects.requireNonNull;

import io.purgedb.admin.ClusterStatus;
import io.purgedb.admin.StopSafety;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.simulator.cluster.Coverage;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.InvariantViolation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Compares {@code status}, {@code safe-to-stop} and {@code /_up} with the true state of the copies.
 * It sends requests, so it runs only in random simulations.
 */
public final class ReportsMatchTrueState {
  /** The copies of one shard held {@code peerDigest} for {@code key}, except {@code copy}. */
  private record Difference(
      SimulatedCopy copy,
      List<SimulatedCopy> peers,
      DocumentKey key,
      long digest,
      long peerDigest) {}

  private static final String NAME = "reports";
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final Duration FINAL_TIMEOUT = Duration.ofMinutes(1);

  /**
   * These periods exceed two timeouts of a pull, after which a copy knows the state of its peers.
   */
  private static final int MAX_STALE_HEALTH_COUNT = 22;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final int[] staleHealthCounts;
  private boolean isStopped;

  public ReportsMatchTrueState(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.scheduler.createRandom();
    staleHealthCounts = new int[cluster.nodes.size()];
  }

  public void startChecks() {
    if (!isStopped) {
      cluster.nodes.forEach(this::checkHealth);
      requestReport(cluster.nodes.get(random.nextInt(cluster.nodes.size())));
      cluster.scheduler.schedule(PERIOD.toNanos(), this::startChecks);
    }
  }

  /** Checks that a converged cluster says so. */
  public void checkFinalState() {
    isStopped = true;
    long deadlineNanos = cluster.scheduler.getNanos() + FINAL_TIMEOUT.toNanos();
    while (!reportsHealthyCluster()) {
      if (cluster.scheduler.getNanos() > deadlineNanos) {
        throw new InvariantViolation(
            NAME, "after " + FINAL_TIMEOUT, "a converged cluster is reported as unhealthy");
      }
      cluster.scheduler.runFor(PERIOD);
    }
  }

  private boolean reportsHealthyCluster() {
    SimulatedNode node = cluster.nodes.get(cluster.getDatabase().placement().getFirst().getFirst());
    // Nodes that left stay members here, and never answer.
    int copyCount = cluster.getCopies().size();
    Function<ClusterStatus, Boolean> isHealthy =
        status ->
            status.isConverged()
                || (!status.unreachableNodes().isEmpty()
                    && status.copies().stream()
                            .filter(copy -> copy.isCurrent() && copy.connectedNodes().size() == 2)
                            .count()
                        == copyCount);
    return node.isUp()
        && cluster.scheduler.await(
            requestStatus(node).thenApply(isHealthy).exceptionally(_ -> false));
  }

  private static CompletableFuture<ClusterStatus> requestStatus(SimulatedNode node) {
    return node.callAdmin(admin -> admin.collectReport(ClusterStatus::create));
  }

  private void checkHealth(SimulatedNode node) {
    List<SimulatedCopy> copies = cluster.getCopies();
    boolean isStale =
        node.isUp()
            && node.getCopies().stream()
                // The peers serve a shard until the target of its move has recovered.
                .filter(
                    copy ->
                        copy.isServing()
                            || !cluster.getDatabase().moves().containsKey(copy.getShard().index()))
                .anyMatch(
                    copy ->
                        !copy.isServing()
                            || listPeers(copies, copy).stream()
                                .noneMatch(SimulatedCopy::isServing));
    if (!isStale) {
      staleHealthCounts[node.id] = 0;
      return;
    }
    // A paused node answers no health check.
    long startNanos = cluster.scheduler.getNanos();
    node.execute(
        () ->
            staleHealthCounts[node.id] =
                cluster.scheduler.getNanos() - startNanos < PERIOD.toNanos() / 10
                    ? staleHealthCounts[node.id] + 1
                    : 0);
    if (staleHealthCounts[node.id] > MAX_STALE_HEALTH_COUNT) {
      throw new InvariantViolation(NAME, node, "/_up answers 200 for a shard without a quorum");
    }
  }

  private void requestReport(SimulatedNode node) {
    List<SimulatedCopy> copies = cluster.getCopies();
    List<Difference> differences = listDifferences(copies);
    long version = node.metadata.getCurrent().version();
    int stoppedId = random.nextInt(-cluster.nodes.size(), cluster.nodes.size());
    CompletableFuture<Boolean> response =
        stoppedId < 0
            ? requestStatus(node).thenApply(ClusterStatus::isConverged)
            : node.callAdmin(admin -> admin.checkStopSafety(List.of(stoppedId)))
                .thenApply(StopSafety::isSafe);
    String claim = stoppedId < 0 ? "status is converged" : "node " + stoppedId + " is safe to stop";
    Predicate<SimulatedCopy> isRequired =
        copy ->
            stoppedId < 0
                || (copy.node().id != stoppedId
                    && cluster
                        .getDatabase()
                        .placement()
                        .get(copy.getShard().index())
                        .contains(stoppedId));
    response.thenAccept(
        isClaimed -> {
          // A report describes the placement that its node has cached.
          if (isClaimed && version == cluster.metadata.getCurrent().version()) {
            cluster.coverage.record(
                stoppedId < 0 ? Coverage.Event.CONVERGED_STATUS : Coverage.Event.SAFE_STOP);
            copies.stream()
                .filter(isRequired.and(this::isPlaced))
                .forEach(copy -> checkService(claim, copy));
            differences.stream()
                .filter(each -> isRequired.test(each.copy()))
                .forEach(each -> checkDifference(claim, each));
          }
        });
  }

  private void checkService(String claim, SimulatedCopy copy) {
    if (copy.status().state() == CopyStatus.State.RECOVERING
        && findOpenCopy(copy)
            .filter(open -> open.status().state() == CopyStatus.State.RECOVERING)
            .isPresent()
        && !copy.node().disk.hasFlippedBit()) {
      cluster.scheduler.fail(new InvariantViolation(NAME, claim, copy + " is recovering"));
    }
  }

  /** Fails if the copy still lacks a state that both peers had synced before the request. */
  private void checkDifference(String claim, Difference difference) {
    if (findOpenCopy(difference.copy()).isEmpty()
        || difference.peers().stream().anyMatch(peer -> findOpenCopy(peer).isEmpty())) {
      return;
    }
    loadDocument(difference.copy(), difference.key())
        .thenAcceptBoth(
            loadDocument(difference.peers().getFirst(), difference.key()),
            (state, peerState) -> {
              if (state.computeDigest() == difference.digest()
                  && peerState.computeDigest() == difference.peerDigest()
                  && state.merge(peerState).computeDigest() != difference.digest()
                  && findOpenCopy(difference.copy()).filter(SimulatedCopy::isServing).isPresent()) {
                cluster.scheduler.fail(
                    new InvariantViolation(NAME, claim, difference.copy() + " lacks " + peerState));
              }
            });
  }

  private List<Difference> listDifferences(List<SimulatedCopy> copies) {
    List<SimulatedCopy> placed = copies.stream().filter(this::isPlaced).toList();
    Map<SimulatedCopy, Map<DocumentKey, Long>> digests = new HashMap<>();
    placed.forEach(copy -> digests.put(copy, copy.getDigests()));
    List<Difference> differences = new ArrayList<>();
    for (SimulatedCopy copy : placed) {
      List<SimulatedCopy> peers = listPeers(placed, copy);
      if (peers.size() == 2) {
        requireNonNull(digests.get(peers.getFirst()))
            .forEach(
                (key, peerDigest) -> {
                  long digest =
                      requireNonNull(digests.get(copy)).getOrDefault(key, Document.ABSENT_DIGEST);
                  if (digest != peerDigest
                      && peerDigest.equals(requireNonNull(digests.get(peers.getLast())).get(key))
                      && peers.stream().allMatch(peer -> peer.store().awaitSync(key).isDone())) {
                    differences.add(new Difference(copy, peers, key, digest, peerDigest));
                  }
                });
      }
    }
    return differences;
  }

  private boolean isPlaced(SimulatedCopy copy) {
    return cluster.getDatabase().placement().get(copy.getShard().index()).contains(copy.node().id);
  }

  private static CompletableFuture<Document> loadDocument(SimulatedCopy copy, DocumentKey key) {
    return copy.node().call(() -> copy.store().load(key, true));
  }

  /** Returns the current state of {@code copy}, unless its process has crashed. */
  private static Optional<SimulatedCopy> findOpenCopy(SimulatedCopy copy) {
    return copy.node().getCopies().stream()
        .filter(open -> open.store().equals(copy.store()))
        .findAny();
  }

  private static List<SimulatedCopy> listPeers(List<SimulatedCopy> copies, SimulatedCopy copy) {
    return copies.stream()
        .filter(peer -> peer.getShard().equals(copy.getShard()) && peer.node() != copy.node())
        .toList();
  }
}
