package io.purgedb.coordinator.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.suppression.LateLeafPurger;
import io.purgedb.coordinator.suppression.ScanPosition;
import org.junit.jupiter.api.Test;

final class OrderRecordsTest {
  @Test
  void searchUsesTheLowestFenceNumberThatAnyCoordinatorSaved() {
    QueryCluster cluster = new QueryCluster(3, 1);
    QueryService queries = cluster.getQueries(0);
    OrderRecords records =
        new OrderRecords(cluster.getDatabase(), queries.getDocumentService(), queries);

    for (int fenceNumber : new int[] {8, 7, 9}) {
      cluster.await(records.saveScanPosition("order", createPosition(fenceNumber)));
    }

    assertThat(cluster.await(records.readSearch("order")))
        .map(LateLeafPurger.Search::position)
        .contains(createPosition(7));
  }

  private static ScanPosition createPosition(int fenceNumber) {
    return new ScanPosition("entry", "0", fenceNumber, 0);
  }
}
