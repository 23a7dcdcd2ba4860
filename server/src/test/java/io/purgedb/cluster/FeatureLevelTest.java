package io.purgedb.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.FeatureLevels;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FeatureLevelTest {
  private final SimulatedMetadataGroup group = SimulatedMetadataGroup.startGroup(3);

  @Test
  void startsNewClusterAtHighestLevel() {
    assertThat(group.readLatest(0).getFeatureLevel()).isEqualTo(FeatureLevels.LEVEL_7);
    assertThat(getService(0).getLocalLevels().containsLevel(FeatureLevels.FIRST_LEVEL)).isFalse();
  }

  @Test
  void keepsFormerLevelAcrossRestartsUntilItIsRaised() {
    group.submit(
        0, FeatureLevelCommands.createLevelChange(group.readLatest(0), FeatureLevels.FIRST_LEVEL));
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      group.losePower(nodeId);
    }
    group.startAllNodes();

    assertThat(group.readLatest(1).hasFeatureLevel(FeatureLevels.LEVEL_6)).isFalse();
    assertThat(getService(1).getLocalLevels()).isEqualTo(FeatureLevels.SUPPORTED);

    group.scheduler.await(getService(1).raiseLevel());

    assertThat(group.readLatest(2).hasFeatureLevel(FeatureLevels.LEVEL_7)).isTrue();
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
