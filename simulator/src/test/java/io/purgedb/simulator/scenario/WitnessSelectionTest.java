package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.getCopy;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.storage.ReplacedDirectory;
import io.purgedb.storage.Store;
import java.util.List;

/** A cluster of three nodes has no witnesses, so a fourth node starts and ends their selection. */
class WitnessSelectionTest {
  private ErasureFixture fixture;

  @SeededTest
  void witnessThatIsSelectedAgainProvesNoRollbackOfAnIntactStore(long seed) {
    fixture = new ErasureFixture(seed, 1, 2);
    List<String> ids = fixture.saveDocuments("patient", 1, "{}");
    List<Store> stores =
        fixture.cluster.nodes.subList(0, 3).stream()
            .map(node -> getCopy(node).worker().getStore())
            .toList();

    addFourthNode(3);
    changeNodes(new ChangeNodes(List.of(), List.of(3), true), 3);
    addFourthNode(4);

    assertThat(stores).noneMatch(ReplacedDirectory::isRecorded);
    assertThat(fixture.readDocument(ids.getFirst()).leaves()).hasSize(1);
  }

  private void addFourthNode(int nodeId) {
    NodeInfo added = new NodeInfo(nodeId, "", "node" + nodeId, 1, false);
    changeNodes(new ChangeNodes(List.of(added), List.of(), false), 4);
  }

  private void changeNodes(ChangeNodes command, int expectedNodeCount) {
    fixture.cluster.metadata.submit(command).join();
    fixture.runForSeconds(15);
    assertThat(fixture.cluster.metadata.getCurrent().nodes()).hasSize(expectedNodeCount);
  }
}
