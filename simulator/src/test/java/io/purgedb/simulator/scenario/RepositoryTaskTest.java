package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.model.Revision;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The tasks of a repository, while the nodes that run them crash or are cut off. */
final class RepositoryTaskTest extends RestoreTestBase {
  private static final int DOCUMENT_COUNT = 30;

  private final RepositoryFixture repository = new RepositoryFixture();
  private final Map<String, List<Revision>> revisionsById = new TreeMap<>();
  private int remainingFaultCount;
  private boolean hasFault;

  @SeededTest
  void repeatedTasksRestoreEverySavedDocumentAndNoPurgedOne(long seed) {
    startCluster(seed);
    repository.waitListener = this::injectFault;
    for (int index = 0; index < DOCUMENT_COUNT; index++) {
      updateDocument("d" + index);
    }
    writeBackup();
    for (int index = 0; index < DOCUMENT_COUNT; index += 3) {
      updateDocument("d" + index);
      purgeId("d" + (index + 1));
      revisionsById.put("d" + (index + 1), List.of());
    }
    RestoreFixture.Backup latest = restores.takeBackup();
    int latestNumber = writeBackup();
    restores.eraseDatabase();

    long stagingId = restores.beginRestore(latest, false);
    restores.uploadRegistry(stagingId, latest);
    remainingFaultCount = 2;
    assertThat(repository.uploadDocuments(fixture, stagingId, latestNumber).unresolved()).isEmpty();
    restores.waitUntil(() -> !hasFault);
    assertThat(restores.finishRestore(stagingId)).isEqualTo(new DatabaseState.Serving());

    revisionsById.forEach(
        (id, expected) -> assertThat(readRevisions(id)).as(id).isEqualTo(expected));
    assertThat(repository.repeatedTaskCount).isGreaterThanOrEqualTo(3);
  }

  private int writeBackup() {
    remainingFaultCount = 2;
    int number = repository.writeBackup(fixture, List.of());
    waitUntilRecovered();
    return number;
  }

  private void updateDocument(String id) {
    Revision parent = revisionsById.containsKey(id) ? revisionsById.get(id).getFirst() : null;
    revisionsById.put(id, List.of(saveDocument(id, parent, "{}")));
  }

  /** The first fault of an operation is a crash, and the second a partition. */
  private void injectFault(SimulatedNode node) {
    if (hasFault || remainingFaultCount == 0) {
      return;
    }
    hasFault = true;
    boolean isCrash = remainingFaultCount-- == 2;
    scheduler.runFor(Duration.ofNanos(fixture.random.nextInt(2_000_000)));
    if (!isCrash) {
      cluster.network.isolate(node.id);
    } else if (fixture.random.nextBoolean()) {
      node.cutPower();
    } else {
      node.crashProcess();
    }
    scheduler.schedule(
        TimeUnit.MILLISECONDS.toNanos(fixture.random.nextInt(isCrash ? 200 : 20_000)),
        () -> {
          cluster.network.heal();
          if (isCrash) {
            node.start();
          }
          hasFault = false;
        });
  }

  private void waitUntilRecovered() {
    restores.waitUntil(
        () -> !hasFault && cluster.nodes.stream().allMatch(SimulatedNode::hasRecovered));
  }
}
