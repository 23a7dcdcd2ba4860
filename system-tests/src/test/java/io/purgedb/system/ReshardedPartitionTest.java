package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The orders, receipts and devices of partitions after a reshard, and in the files of it. */
class ReshardedPartitionTest extends BackupTestBase {
  private static final List<String> PARTITIONS = List.of("a", "b", "c", "d", "e", "f");
  private static final Object MATCH = Map.of("patient", "p1");

  @Test
  void partitionsKeepTheirOrdersReceiptsAndDevices() throws Exception {
    sendRequest("DELETE", "?erase_registry=true", null, 200);
    sendRequest("PUT", "?q=2&partitioned=true", null, 201);
    node.runCommand(0, "backup", name, backup);
    for (String partition : PARTITIONS) {
      sendToPartition(partition, "POST", "_devices/tablet/check", Map.of(), 201);
      Object order = Map.of("selector", MATCH, "reference", "case 18");
      sendToPartition(partition, "POST", "_erasures", order, 202);
    }
    for (String partition : PARTITIONS) {
      waitForReceipt("_erasures/" + listOrderIds(partition).getFirst(), "erased");
    }

    node.runCommand(0, "reshard", name, "--q=32");

    for (String partition : PARTITIONS) {
      assertThat(countUnconfirmedDevices(partition)).isEqualTo(1);
      JsonNode check = sendToPartition(partition, "POST", "_devices/tablet/check", Map.of(), 201);
      sendToPartition(partition, "POST", "_devices/tablet/confirmation", check, 201);
      sendToPartition(partition, "POST", "_devices/phone/check", Map.of(), 201);
      assertThat(countUnconfirmedDevices(partition)).isEqualTo(1);
      assertThat(listDevices(partition)).containsExactly("phone", "tablet");
      sendToPartition(partition, "DELETE", "_devices/tablet", null, 200);
      assertThat(listDevices(partition)).containsExactly("phone");
    }
    String registry = backup + ".registry";
    String time = parseTime(node.runCommand(0, "export-registry", name, registry));
    sendRequest("DELETE", "?erase_registry=true", null, 200);
    node.runCommand(
        0, "restore", backup, "--registry=" + registry, "--confirm-registry-time=" + time);
    for (String partition : PARTITIONS) {
      sendRequest("PUT", partition + ":new", MATCH, 403);
      assertThat(listOrderIds(partition)).hasSize(1);
    }
  }

  private int countUnconfirmedDevices(String partition) {
    return sendRequest("GET", "_erasures/" + listOrderIds(partition).getFirst(), null, 200)
        .path("unconfirmed_device_count")
        .intValue();
  }

  private List<String> listOrderIds(String partition) {
    return sendToPartition(partition, "GET", "_erasures", null, 200).findValuesAsString("id");
  }

  private List<String> listDevices(String partition) {
    return sendToPartition(partition, "GET", "_devices", null, 200).findValuesAsString("name");
  }

  private JsonNode sendToPartition(
      String partition, String method, String suffix, Object body, int expectedStatus) {
    return sendRequest(method, "_partition/" + partition + "/" + suffix, body, expectedStatus);
  }
}
