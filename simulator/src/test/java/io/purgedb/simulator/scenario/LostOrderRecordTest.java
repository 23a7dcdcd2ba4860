package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.AcceptedLosses;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import java.util.List;

/** An accepted loss removes the record of an order, while another shard keeps its rule or cover. */
class LostOrderRecordTest extends RestoreTestBase {
  @SeededTest
  void orderWithoutARecordCanBeReleased(long seed) {
    startCluster(seed);
    saveDocument("a", null, MATCH);
    String orderId = seed % 2 == 0 ? saveIdOrder("a") : saveSelectorOrder();
    fixture.waitUntilErased(orderId);
    saveEdit(new Edit.PurgeAll(HiddenIds.createId(RegistryRecords.RECEIPT_PREFIX + orderId)));
    fixture.callAnyNode(
        node -> AcceptedLosses.recordLosses(node.metadata, List.of(cluster.getDatabase().name())));
    assertRefused("a", MATCH);

    releaseOrder(orderId);

    saveDocument("a", null, MATCH);
    Receipt receipt =
        fixture.callAnyNode(
            node -> fixture.getErasures(node).readReceipt(cluster.getDatabase(), orderId));
    assertThat(receipt.state()).isEqualTo(Receipt.State.FAILED);
    assertThat(receipt.releasedBy()).isEqualTo("admin");
    String unknownId = new RuleId(RuleId.parseId(orderId).high() + 1, 0).toString();
    assertThatThrownBy(() -> releaseOrder(unknownId))
        .matches(failure -> DatabaseException.hasStatus(failure, 404));
  }
}
