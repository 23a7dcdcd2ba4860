package io.purgedb.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.testing.SimulatedFileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdminServiceTest {
  private final QueryCluster cluster = new QueryCluster(3, 4);
  private final List<AdminService> services =
      IntStream.range(0, 3).mapToObj(cluster::createAdminService).toList();
  private final AdminService admin = services.getFirst();

  private static CheckpointFilter selectPeer(int nodeId) {
    return new CheckpointFilter(null, null, null, null, nodeId);
  }

  private ClusterStatus getStatus() {
    return cluster.await(admin.collectReport(ClusterStatus::create));
  }

  @Test
  void reportsWhatAnIsolatedNodePinsAndReleasesItOnExpiry() {
    List<String> ids = QueryCluster.createIds("p", 40);
    cluster.write(ids, "{}");
    cluster.network.isolate(2);
    cluster.purge(ids);
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    CheckpointListing listing = cluster.await(admin.listCheckpoints(selectPeer(2)));
    assertThat(listing.unreachableNodes()).containsExactly(2);
    CheckpointListing.Summary summary = listing.summary().getFirst();
    assertThat(List.of(summary.checkpointCount(), (int) summary.lag())).containsExactly(8, 80);
    assertThat(summary.maxStalledSeconds()).isBetween(29L, 35L);
    assertThat(getStatus().nodes().getFirst().totals().purgeLogBytes() * 2)
        .isEqualTo(summary.pinnedBytes());

    assertThat(cluster.await(admin.expireCheckpoints(selectPeer(2))))
        .isEqualTo(new ExpiryResult(8, 0, List.of(), List.of()));
    assertThat(cluster.await(admin.expireCheckpoints(selectPeer(2))).alreadyExpiredCount())
        .isEqualTo(8);
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    assertThat(getStatus().nodes().getFirst().totals().purgeLogCount()).isZero();

    cluster.network.heal();
    cluster.scheduler.runFor(Duration.ofSeconds(30));
    assertThat(getStatus().isConverged()).isTrue();
    assertThat(getStatus().nodes().get(2).totals().registryCount()).isEqualTo(40);
  }

  @Test
  void keepsTheCheckpointsOfTheEraserAndOfTheSecondPeer() {
    cluster.network.isolate(2);
    cluster.await(admin.expireCheckpoints(selectPeer(2)));
    for (CheckpointFilter filter :
        List.of(
            new CheckpointFilter("patients", null, 0, null, 1),
            new CheckpointFilter(null, null, 0, "eraser", null))) {
      ExpiryResult result = cluster.await(admin.expireCheckpoints(filter));
      assertThat(result.expiredCount()).isZero();
      assertThat(result.refusals()).hasSize(4);
    }
  }

  @Test
  void refusesAnExpiryThatNamesNoExistingConsumer() {
    assertThatThrownBy(
            () -> admin.expireCheckpoints(new CheckpointFilter("patients", null, 0, null, null)))
        .hasMessageContaining("is required");
    assertThatThrownBy(() -> admin.expireCheckpoints(selectPeer(9))).hasMessageContaining("Node 9");
    CheckpointFilter unknown = new CheckpointFilter(null, null, null, "external/none", null);
    assertThat(cluster.awaitFailure(admin.expireCheckpoints(unknown)).getStatus()).isEqualTo(404);
  }

  @Test
  void permitsAStopOnlyWhileTheOtherCopiesServe() {
    assertThat(cluster.await(admin.checkStopSafety(List.of(1))).isSafe()).isTrue();
    assertThat(cluster.await(admin.checkStopSafety(List.of(1, 2))).isSafe()).isFalse();
    cluster.network.isolate(2);
    assertThat(cluster.await(admin.checkStopSafety(List.of(2))).isSafe()).isTrue();
    assertThat(cluster.await(admin.checkStopSafety(List.of(1))).reasons())
        .containsExactly(
            "The metadata voters [0, 1, 2] would have no majority.",
            "4 shard(s) of patients would have no quorum of serving copies, namely [0, 1, 2, 3].");
  }

  @Test
  void refusesStopWhileCopiesMove() {
    QueryCluster larger = new QueryCluster(5, 4);
    AdminService service =
        IntStream.range(0, 5).mapToObj(larger::createAdminService).toList().getFirst();
    ClusterReport report = larger.await(service.collectReport(each -> each));
    ClusterMetadata moving =
        larger
            .getQueries(0)
            .getMetadata()
            .submit(new MetadataCommand.ChangeNodes(List.of(), List.of(4), false))
            .join();

    assertThat(StopSafety.evaluateReport(report, List.of(3)).isSafe()).isTrue();
    assertThat(
            StopSafety.evaluateReport(new ClusterReport(moving, report.nodes()), List.of(3))
                .isSafe())
        .isFalse();
  }

  @Test
  void refusesStopDuringARestore() {
    ClusterReport report = cluster.await(admin.collectReport(each -> each));
    ClusterMetadata restoring =
        cluster
            .getQueries(0)
            .getMetadata()
            .submit(
                InMemoryMetadataService.createRestoreCommand(
                    cluster.getDatabase(), RestorePhase.MERGING_REGISTRY))
            .join();

    assertThat(StopSafety.evaluateReport(report, List.of(1)).isSafe()).isTrue();
    assertThat(
            StopSafety.evaluateReport(new ClusterReport(restoring, report.nodes()), List.of(1))
                .reasons())
        .anyMatch(reason -> reason.contains("restore or reshard"));
  }

  @Test
  void refusesStopOfNonVoterWithoutVoterMajority() {
    QueryCluster larger = new QueryCluster(5, 1);
    AdminService service =
        IntStream.range(0, 5).mapToObj(larger::createAdminService).toList().getFirst();
    larger.network.isolate(1);
    larger.network.isolate(2);

    assertThat(larger.await(service.checkStopSafety(List.of(4))).reasons())
        .containsExactly("The metadata voters [0, 1, 2] would have no majority.");
  }

  @Test
  void refusesToDeclareANodeLostThatAnotherNodeReaches() {
    cluster.network.block(0, 2);
    assertThat(cluster.awaitFailure(admin.declareLost(2, false)).getStatus()).isEqualTo(409);
    cluster.network.isolate(2);
    assertThat(cluster.await(admin.declareLost(2, false)))
        .isEqualTo(new LossResult(0, List.of(), List.of(), null));
  }

  @Test
  void declaresANodeLostWhileADatabaseIsDeleted() {
    cluster.network.isolate(2);

    CompletableFuture<LossResult> declaration = admin.declareLost(2, false);
    cluster
        .getQueries(0)
        .getMetadata()
        .submit(new MetadataCommand.BeginDeletion("patients"))
        .join();

    assertThat(cluster.await(declaration)).isEqualTo(new LossResult(0, List.of(), List.of(), null));
  }

  @Test
  void refusesADeclarationWithASilentCopyWhileADatabaseIsDeleted() {
    cluster.network.isolate(1);
    cluster.network.isolate(2);

    CompletableFuture<LossResult> declaration = admin.declareLost(2, false);
    cluster
        .getQueries(0)
        .getMetadata()
        .submit(new MetadataCommand.BeginDeletion("patients"))
        .join();

    assertThat(cluster.awaitFailure(declaration).getReason())
        .contains("patients/3 (lost on nodes [2], unknown on nodes [1])");
  }

  @Test
  void declarationsOfTwoSilentHoldersDoNotOverlap() {
    cluster.network.isolate(1);
    cluster.network.isolate(2);
    AdminWorker worker = cluster.getWorkers(0).getFirst().getAdminWorker();
    CompletableFuture<Boolean> first = new CompletableFuture<>();
    CompletableFuture<Boolean> result = DeclarationLock.runExclusively(worker, 0, 1, () -> first);

    assertThat(cluster.awaitFailure(admin.declareLost(2, true)).getReason())
        .contains("in progress");

    first.complete(true);
    cluster.await(result);
    assertThat(cluster.await(admin.declareLost(2, true)).warning()).isNotNull();
  }

  @Test
  void refusesTheLossOfTwoHoldersOfAShard() {
    cluster.await(admin.checkLossOfNodes(List.of(2)));

    assertThat(cluster.awaitFailure(admin.checkLossOfNodes(List.of(1, 2))).getReason())
        .contains("patients/3 (lost on nodes [1, 2])", "a purged document may come back");
  }

  @Test
  void estimatesAndMeasuresTheTimeToConverge() {
    ConvergenceTracker tracker = new ConvergenceTracker();
    long second = Duration.ofSeconds(1).toNanos();
    tracker.addSample(0, true, 70);
    assertThat(tracker.getConvergence(5)).isEqualTo(new Convergence(null, 0, 0, 5, null, null));
    tracker.addSample(second, false, 0);
    tracker.addSample(2 * second, false, 1000);
    assertThat(tracker.getConvergence(5)).isEqualTo(new Convergence(1.0, 1000, 0, 5, null, null));
    tracker.addSample(4 * second, true, 800);
    assertThat(tracker.getConvergence(5)).isEqualTo(new Convergence(3.0, 800, 100, 5, 8.0, null));
    tracker.addSample(10 * second, true, 0);
    assertThat(tracker.getConvergence(5)).isEqualTo(new Convergence(null, 0, 0, 5, null, 9.0));
  }

  @Test
  void reportsABacklogForAsLongAsCopiesCatchUp() {
    cluster.network.isolate(2);
    cluster.write(QueryCluster.createIds("p", 3000), "{}");
    cluster.scheduler.runFor(Duration.ofSeconds(6));
    cluster.network.heal();
    List<CopyReport> lagging = new ArrayList<>();
    for (int sampleIndex = 0; sampleIndex < 1000; sampleIndex++) {
      cluster.scheduler.runFor(Duration.ofMillis(10));
      cluster.await(services.get(2).collectLocalReport()).copies().stream()
          .filter(copy -> copy.state() == CopyStatus.State.CATCHING_UP)
          .forEach(lagging::add);
    }
    assertThat(lagging).isNotEmpty().allMatch(copy -> copy.pendingCount() > 0);
    assertThat(getStatus().isConverged()).isTrue();
    assertThat(getStatus().convergence().lastDurationSeconds()).isNotNull();
  }

  @Test
  void reportsAnErasureThatAFullDiskDelays() {
    List<String> ids = QueryCluster.createIds("p", 40);
    cluster.write(ids, "{}");
    cluster.await(admin.verifyCopy(cluster.getDatabase(), 0, 0, 0, 0));
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    assertThat(cluster.await(admin.collectLocalReport()).erasureOverdueSeconds()).isZero();
    cluster.getFileSystem(0).setCapacityBytes(1);
    cluster.purge(ids);
    cluster.scheduler.runFor(Duration.ofMinutes(70));
    assertThat(cluster.await(admin.collectLocalReport()).erasureOverdueSeconds()).isPositive();
    cluster.getFileSystem(0).setCapacityBytes(SimulatedFileSystem.UNLIMITED_CAPACITY_BYTES);
    cluster.scheduler.runFor(Duration.ofMinutes(45));
    assertThat(cluster.await(admin.collectLocalReport()).erasureOverdueSeconds()).isZero();
  }
}
