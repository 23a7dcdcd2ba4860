package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Damage that no read has detected. */
final class KnownIssueTest extends AttachmentTestBase {
  @Test
  void bitFlipInAnUnreadDocumentIsRepaired() {
    Scenario scenario = new Scenario(1);
    String marker = KnownRevision.getMarker(scenario.saveUpdate(scenario.first, null).content);
    scenario.runForSeconds(60);
    damageMarker(scenario.first, marker);

    scenario.runForSeconds(600);

    assertThat(findSegments(scenario.first, marker)).isNotEmpty();
  }

  @Test
  void lossOfAChunkOnEveryHolderRefusesService() {
    startCluster(1, ClusterConfig::createSingleShard);
    cluster.network.isolate(third.id);
    saveEdit(first, new Edit.Update(ID, null, createContent(createData("scan"))));
    scheduler.runFor(Duration.ofSeconds(10));
    damageMarker(first, "<scan:0>");
    damageMarker(second, "<scan:0>");

    cluster.network.heal();
    scheduler.runFor(Duration.ofSeconds(60));

    assertThat(getDigest(third)).isEqualTo(Document.ABSENT_DIGEST);
    assertThat(
            getStatus(
                third.call(
                    () -> third.getClientDocuments().read(cluster.getDatabase(), ID, false))))
        .isEqualTo(503);
  }

  private static List<Path> findSegments(SimulatedNode node, String marker) {
    return node.disk.findFilesContaining(marker).stream()
        .filter(path -> path.toString().endsWith(".segment"))
        .toList();
  }

  private static void damageMarker(SimulatedNode node, String marker) {
    List<Path> paths = findSegments(node, marker);
    assertThat(paths).isNotEmpty();
    for (Path path : paths) {
      Pattern.compile(marker, Pattern.LITERAL)
          .matcher(node.disk.readPlaintext(path))
          .results()
          .forEach(match -> node.disk.flipBit(path, match.start()));
    }
  }
}
