package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;

class CompactionRequestTest {
  private static final String MARKER = "qzsuperseded";

  private ErasureFixture fixture;

  @SeededTest
  void resumesAfterARestart(long seed) {
    supersedeDocument(seed);
    // The barrier then delays the rewrites.
    fixture.network.isolate(2);
    startCompaction();
    fixture.getNode(2).crashProcess();
    fixture.network.heal();
    fixture.restartNode(2);

    assertThat(isCompacting()).isTrue();
    assertCompacted();
  }

  @SeededTest
  void runsUntilTheCopyHasCaughtUp(long seed) {
    supersedeDocument(seed);
    fixture.network.isolate(2);
    startCompaction();
    fixture.runForSeconds(30);

    assertThat(isCompacting()).isTrue();
    fixture.network.heal();
    assertCompacted();
  }

  private void supersedeDocument(long seed) {
    fixture = new ErasureFixture(seed, 1);
    Revision revision =
        fixture.saveDocument("patient", "{\"notes\":\"" + MARKER + "\"}").revisions().getFirst();
    fixture.saveDocuments("other", 40, "{\"notes\":\"healthy\"}");
    fixture.runForSeconds(5);
    fixture.saveEdit(1, new Edit.Update("patient".getBytes(UTF_8), revision, Content.TOMBSTONE));
    fixture.waitForEqualCopies();
  }

  private void startCompaction() {
    fixture.callNode(
        2, () -> fixture.getNode(2).getQueries().startCompaction(fixture.getDatabase()));
  }

  private boolean isCompacting() {
    return fixture.callNode(
        2, () -> fixture.getNode(2).getQueries().isCompacting(fixture.getDatabase()));
  }

  private void assertCompacted() {
    fixture.runForSeconds(30);
    assertThat(isCompacting()).isFalse();
    assertThat(fixture.findNodesWithMarker(MARKER)).doesNotContain(2);
  }
}
