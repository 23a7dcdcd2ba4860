package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.backup.RestoreService;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.simulator.scenario.StandbyFixture.Region;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * Runs the model through every transfer: restores of files and of a repository, deletions,
 * reshards, standbys, both kinds of promotion, and rejoins. The database moves between two
 * clusters.
 */
final class RandomTransferTest extends RestoreModelTestBase {
  private final IdentityHashMap<Region, SuppressionFixture> requestsByRegion =
      new IdentityHashMap<>();
  private final IdentityHashMap<RestoreFixture.Backup, Integer> repositoryNumbers =
      new IdentityHashMap<>();
  private StandbyFixture regions;
  private Region primary;
  private RepositoryFixture repository;
  private boolean isLinked;

  @SeededTest
  void everyLeafEndsAsTheModelPermits(long seed) {
    regions = new StandbyFixture(seed, 2);
    scheduler = regions.scheduler;
    selectPrimary(regions.east);
    discardBackups();
    runRandomSteps();
  }

  @Override
  void beginStep(int step) {
    if (fixture.random.nextInt(6) != 0) {
      return;
    }
    if (isLinked) {
      promoteStandby();
    } else {
      history.add("add standby");
      primary.runCommand(standbys -> standbys.addStandby(StandbyFixture.NAME));
      isLinked = true;
    }
    regions.waitForStandby();
    checkChanges(_ -> false);
  }

  @Override
  void prepareReplacement() {
    if (isLinked) {
      history.add("remove standby");
      primary.runCommand(standbys -> standbys.removeStandby(StandbyFixture.NAME));
      isLinked = false;
    }
  }

  @Override
  void discardBackups() {
    repository = new RepositoryFixture();
  }

  @Override
  RestoreFixture.Backup takeBackup() {
    RestoreFixture.Backup backup = restores.takeBackup();
    repositoryNumbers.put(backup, repository.writeBackup(fixture, backup.rules()));
    return backup;
  }

  @Override
  RestoreService.UploadResult restoreBackup(
      RestoreFixture.Backup backup, boolean replacesDatabase) {
    RestoreFixture.Backup latest = restores.takeBackup();
    RestoreFixture.Backup registry = backup;
    if (!replacesDatabase && latest.source().getHolds().isEmpty() && fixture.random.nextBoolean()) {
      history.add("after a deletion, whose retained registry has the later purges");
      restores.deleteDatabase();
    } else if (!replacesDatabase) {
      latest.source().getHolds().listHolds().forEach(hold -> releaseHold(hold.name()));
      restores.eraseDatabase();
      registry = latest;
    }
    long stagingId = restores.beginRestore(latest, true);
    restores.uploadRegistry(stagingId, registry);
    boolean usesRepository = fixture.random.nextBoolean();
    history.add(usesRepository ? "from the repository" : "from a file");
    RestoreService.UploadResult result =
        usesRepository
            ? repository.uploadDocuments(fixture, stagingId, repositoryNumbers.get(backup))
            : restores.uploadDocuments(stagingId, backup);
    assertThat(restores.finishRestore(stagingId)).isEqualTo(new DatabaseState.Serving());
    scheduler.runFor(Duration.ofSeconds(30));
    return result;
  }

  private void promoteStandby() {
    Region standby = primary.getPeer();
    if (fixture.random.nextBoolean()) {
      history.add("promote");
      standby.runCommand(standbys -> standbys.promoteStandby(StandbyFixture.NAME));
    } else {
      regions.waitForStandby();
      history.add("cut the link");
      regions.lossRate = 1;
      runUnsentOperations();
      history.add("force the promotion, and rejoin");
      standby.forcePromotion();
      regions.lossRate = 0;
      regions.waitUntil(
          () ->
              primary.hasPhase(
                  phase -> phase == LinkPhase.UNRESOLVED || phase == LinkPhase.STANDBY));
      assertThat(primary.resolveHandover(Set.of(), false)).isEmpty();
    }
    regions.waitUntil(() -> primary.hasPhase(LinkPhase.STANDBY::equals));
    selectPrimary(standby);
  }

  /** A rejoin applies the holds before the purges, so only this order leaves nothing unresolved. */
  private void runUnsentOperations() {
    if (fixture.random.nextInt(3) == 0) {
      placeRandomHold();
    }
    for (int count = fixture.random.nextInt(4); count > 0; count--) {
      switch (fixture.random.nextInt(4)) {
        case 0 -> purgeRandomId();
        case 1 -> saveRandomOrder();
        default -> writeLeaf(fixture.random.nextInt(4) == 0);
      }
    }
  }

  private void selectPrimary(Region region) {
    primary = region;
    cluster = region.cluster;
    fixture = requestsByRegion.computeIfAbsent(region, Region::createRequests);
    restores = fixture.restores;
  }
}
