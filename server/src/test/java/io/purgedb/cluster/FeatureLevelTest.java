package io.purgedb.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.FeatureLevels;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FeatureLevelTest {
  private final SimulatedMetadataGroup group = SimulatedMetadataGroup.startGroup(3);

  @Test
  void startsNewClusterAtHighestLevel() {
    assertThat(group.readLatest(0).getFeatureLevel()).isEqualTo(FeatureLevels.LEVEL_7);
    assertThat(getService(0).getLocalLevels().containsLevel(FeatureLevels.LEVEL_6)).isFalse();
  }

  @Test
  void keepsFormerLevelAcrossRestartsUntilItIsRaised() {
    restartAtLevel(FeatureLevels.LEVEL_6, 3);

    assertThat(group.readLatest(1).getFeatureLevel()).isEqualTo(FeatureLevels.LEVEL_6);
    assertThat(getService(1).getLocalLevels()).isEqualTo(FeatureLevels.SUPPORTED);

    group.scheduler.await(getService(1).raiseLevel());

    assertThat(group.readLatest(2).getFeatureLevel()).isEqualTo(FeatureLevels.LEVEL_7);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void quorumRaisesAnUnsupportedLevelBeforeItsFirstRead(int startedNodeCount) {
    restartAtLevel(FeatureLevels.FIRST_LEVEL, startedNodeCount);
    assertThat(group.services[0].getCurrent().getFeatureLevel())
        .isEqualTo(FeatureLevels.FIRST_LEVEL);
    assertThat(getService(0).getLocalLevels()).isEqualTo(FeatureLevels.SUPPORTED);

    List<CompletableFuture<ClusterMetadata>> reads =
        IntStream.range(0, startedNodeCount)
            .mapToObj(id -> group.services[id].readLatest())
            .toList();

    assertThat(reads)
        .extracting(read -> group.scheduler.await(read).getFeatureLevel())
        .containsOnly(FeatureLevels.LEVEL_6);
  }

  private void restartAtLevel(int level, int startedNodeCount) {
    group.submit(0, FeatureLevelCommands.createLevelChange(group.readLatest(0), level));
    // After a power loss, the voters need each other to rule out a rollback.
    IntStream.range(0, 3).forEach(startedNodeCount == 3 ? group::losePower : group::killNode);
    IntStream.range(0, startedNodeCount).forEach(group::startNode);
  }

  @Test
  void nodeOfAnEarlierReleaseThatJoinsDuringARaiseCausesNoDefiniteRefusal() {
    FeatureLevelService.Report report =
        new FeatureLevelService.Report(
            5,
            List.of(
                new FeatureLevelService.NodeLevels(0, new FeatureLevels(6, 6)),
                new FeatureLevelService.NodeLevels(3, new FeatureLevels(5, 5))));

    SimulatedMetadataGroup.assertUnavailable(() -> FeatureLevelService.checkStoredLevel(report, 6));
  }

  private FeatureLevelService getService(int nodeId) {
    return ((RaftMetadataService) group.services[nodeId]).getFeatureLevels();
  }
}
