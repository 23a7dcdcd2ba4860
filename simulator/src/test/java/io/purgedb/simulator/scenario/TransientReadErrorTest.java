package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.getCopy;
import static io.purgedb.simulator.scenario.Scenario.hasMarker;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

class TransientReadErrorTest {
  @SeededTest
  void errorOnAllCopiesOfARecordDiscardsNothing(long seed) {
    Scenario scenario = new Scenario(seed);
    List<SimulatedNode> nodes = List.of(scenario.first, scenario.second, scenario.third);
    KnownRevision revision = scenario.saveUpdate(scenario.first, null);
    scenario.awaitEqualCopies();
    scenario.runForSeconds(3);
    String marker = KnownRevision.getMarker(revision.content);
    List<SimulatedNode> haltedNodes = new ArrayList<>();
    for (SimulatedNode node : nodes) {
      node.getProcess().setHaltHandler(_ -> haltedNodes.add(node));
      for (Path path : node.disk.findFilesContaining(marker)) {
        node.disk.injectReadError(
            path, new String(node.disk.readAllBytes(path), ISO_8859_1).lastIndexOf(marker));
      }
      getCopy(node).worker().getStore().compact();
    }
    scenario.runForSeconds(2);
    nodes.forEach(node -> node.disk.clearReadErrors());
    scenario.runForSeconds(45);

    assertThat(nodes).filteredOn(node -> hasMarker(node, revision)).hasSizeGreaterThan(1);
    haltedNodes.forEach(scenario::startNode);
    scenario.assertConvergesTo(revision);
  }
}
