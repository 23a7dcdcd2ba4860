package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.erasure.LegalHoldService;
import io.purgedb.model.Revision;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RestoredHoldTest extends RestoreTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreAddsNoBranchOrDescendantToAHeldDocument(boolean isEdited) {
    startCluster(1);
    Revision root = saveDocument("a", null, "{}");
    RestoreFixture.Backup earlier = restores.takeBackup();
    saveDocument("a", saveDocument("a", root, "{\"edit\":1}"), "{\"edit\":2}");
    RestoreFixture.Backup later = restores.takeBackup();
    restores.restoreBackup(earlier);
    Revision held = isEdited ? saveDocument("a", root, "{\"evidence\":1}") : root;
    LegalHoldService.HoldRequest request =
        new LegalHoldService.HoldRequest("case", "", "admin", false, List.of("a"), null, null);
    fixture.callAnyNode(
        node ->
            new LegalHoldService(
                    node.getWorkers().getFirst().getLoop(),
                    node.metadata,
                    fixture.getErasures(node))
                .placeHold(cluster.getDatabase(), request));

    restores.restoreBackup(later);

    assertThat(readRevisions("a")).containsExactly(held);
  }
}
