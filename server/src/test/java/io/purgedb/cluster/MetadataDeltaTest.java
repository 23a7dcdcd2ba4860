package io.purgedb.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand.CreateDatabase;
import io.purgedb.cluster.MetadataCommand.DeleteDatabase;
import io.purgedb.cluster.raft.Codecs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Metadata that is large enough for its changes to be appended to its files. */
final class MetadataDeltaTest {
  @Test
  void creationSendsAndWritesAFractionOfTheState() {
    SimulatedMetadataGroup group = startLargeGroup(1, 4, 100);
    int stateBytes = encodeState(group.readLatest(0)).length;
    AtomicLong sentBytes = new AtomicLong();
    group.network.setFilter((_, _, message) -> sentBytes.addAndGet(message.length) > 0);
    long formerWrittenBytes = group.disks[0].getWrittenBytes();
    int creationCount = 200;

    for (int index = 0; index < creationCount; index++) {
      group.createDatabase(index % 4, "db" + index);
    }

    assertThat(sentBytes.get() / creationCount).isLessThan(stateBytes / 50);
    assertThat((group.disks[0].getWrittenBytes() - formerWrittenBytes) / creationCount)
        .isLessThan(stateBytes / 8);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void cachesAgreeOnEveryVersionThroughPowerLosses(int seed) {
    int nodeCount = seed % 2 == 0 ? 1 : 4;
    SimulatedMetadataGroup group = startLargeGroup(seed, nodeCount, 8);
    Map<Long, byte[]> statesByVersion = new HashMap<>();
    group.listener =
        state ->
            assertThat(statesByVersion.computeIfAbsent(state.version(), _ -> encodeState(state)))
                .isEqualTo(encodeState(state));
    for (MetadataService service : group.services) {
      service.addListener(group.listener);
    }
    RandomGenerator random = group.scheduler.createRandom();
    List<String> createdNames = new ArrayList<>();

    for (int round = 0; round < 6; round++) {
      int failingId = random.nextInt(nodeCount);
      if (random.nextBoolean()) {
        group.disks[failingId].failAtOperation(1 + random.nextInt(40));
      } else {
        group.disks[failingId].crashAtOperation(
            1 + random.nextInt(80), () -> group.losePower(failingId));
      }
      for (int index = 0; index < 30; index++) {
        MetadataService service = group.services[random.nextInt(nodeCount)];
        String name = "db" + round + "-" + index;
        var _ = service.submit(new CreateDatabase(name, 1)).thenRun(() -> createdNames.add(name));
        var _ =
            service.submit(index % 9 == 0 ? new DeleteDatabase("a") : new CreateDatabase("a", 1));
        group.scheduler.runFor(Duration.ofMillis(random.nextInt(20)));
      }
      group.scheduler.runFor(Duration.ofSeconds(3));
      group.disks[failingId].cancelFaults();
      group.losePower(failingId);
      group.startAllNodes();
      group.scheduler.runFor(Duration.ofSeconds(15));
    }

    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      assertThat(group.readLatest(nodeId).databases().keySet()).containsAll(createdNames);
    }
    assertThat(createdNames).isNotEmpty();
  }

  @Test
  void deletionErasesTheAppendedChanges() {
    SimulatedMetadataGroup group = startLargeGroup(1, 3, 30);
    group.createDatabase(0, "qzclinic");
    assertThat(group.disks[1].findFilesContaining("qzclinic")).hasSize(2);

    group.submit(0, new DeleteDatabase("qzclinic"));
    group.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(group.scheduler.await(group.services[1].hasErasedFormerStates())).isTrue();
    assertThat(group.disks[1].findFilesContaining("qzclinic")).isEmpty();
  }

  @Test
  void damagedChangeBeforeTheLastIsNotTakenForATornWrite() {
    SimulatedMetadataGroup group = startLargeGroup(1, 3, 30);
    group.submit(0, new DeleteDatabase("large0"));
    group.createDatabase(0, "first");
    group.createDatabase(0, "second");
    group.losePower(1);
    Path file = SimulatedMetadataGroup.DIRECTORY.resolve("cache");
    group.disks[1].flipBit(file, group.disks[1].readAllBytes(file).length - 2 * 4096L + 20);

    group.startNode(1);

    assertThat(group.services[1].getCurrent().version()).isZero();
    group.scheduler.runFor(Duration.ofSeconds(10));
    assertThat(group.services[1].getCurrent().databases()).containsKeys("first", "second");
  }

  private static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  private static SimulatedMetadataGroup startLargeGroup(
      int seed, int nodeCount, int databaseCount) {
    SimulatedMetadataGroup group = new SimulatedMetadataGroup(seed, nodeCount);
    group.startAllNodes();
    group.scheduler.runFor(Duration.ofSeconds(15));
    for (int index = 0; index < databaseCount; index++) {
      group.submit(0, new CreateDatabase("large" + index, MetadataRules.MAX_SHARD_COUNT));
    }
    return group;
  }

  private static byte[] encodeState(ClusterMetadata state) {
    return Codecs.encode(MetadataCodec::writeState, state);
  }
}
