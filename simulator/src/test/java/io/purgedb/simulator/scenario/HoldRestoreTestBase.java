package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.backup.RestoreService;
import io.purgedb.erasure.LegalHoldService;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;

/** Adds legal holds, and restores into a new database that lacks the held documents. */
abstract class HoldRestoreTestBase extends RestoreTestBase {
  /** The holds of {@code registry} apply, and its leaves are not marked. */
  RestoreService.UploadResult restoreInNewDatabase(
      RestoreFixture.Backup backup, RestoreFixture.Backup registry) {
    cluster.getDatabase().getHolds().listHolds().forEach(hold -> releaseHold(hold.name()));
    restores.eraseDatabase();
    long id = restores.beginRestore(registry, true);
    restores.uploadRegistry(id, registry);
    RestoreService.UploadResult result = restores.uploadDocuments(id, backup);
    restores.finishRestore(id);
    scheduler.runFor(Duration.ofSeconds(30));
    return result;
  }

  void placeHold(String name, List<String> ids, String selector) {
    LegalHoldService.HoldRequest request =
        new LegalHoldService.HoldRequest(
            name,
            "",
            "admin",
            false,
            ids,
            selector == null ? null : Selector.parseExact(selector.getBytes(UTF_8)),
            null);
    fixture.callAnyNode(node -> openHolds(node).placeHold(cluster.getDatabase(), request));
  }

  void releaseHold(String name) {
    fixture.callAnyNode(node -> openHolds(node).releaseHold(cluster.getDatabase(), name));
  }

  LegalHoldService openHolds(SimulatedNode node) {
    return new LegalHoldService(
        node.getWorkers().getFirst().getLoop(), node.metadata, fixture.getErasures(node));
  }
}
