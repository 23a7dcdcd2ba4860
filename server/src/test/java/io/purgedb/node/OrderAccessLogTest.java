package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The access log's entries for erasure orders. */
final class OrderAccessLogTest extends SingleNodeTestBase {
  @Test
  void searchByIdListsOrdersTheirPreviewsAndIdStates() throws Exception {
    putDocument("/a:named", "{'code':1}");
    putDocument("/a:matched", "{'code':2}");
    putDocument("/a:other", "{'code':3}");
    sendJson("PUT", "/_access_log", "{'enabled':true}", 200);

    sendJson("POST", "/_id_states", "{'ids':['a:named']}", 200);
    sendJson("POST", "/_partition/b/_erasures", "{'ids':['a:named'],'reference':'case'}", 403);
    sendJson("POST", "/_erasures", "{'ids':['a:named'],'reference':'case'}", 202);
    sendJson("POST", "/_erasures", "{'selector':{'code':2},'dry_run':true}", 200);
    String orderId =
        sendJson("POST", "/_erasures", "{'selector':{'code':2},'reference':'case'}", 202)
            .path("id")
            .stringValue();
    while (sendJson("GET", "/_erasures/" + orderId, "", 200)
        .path("state")
        .asString()
        .equals("running")) {
      Thread.sleep(20);
    }
    Map<String, String> headers = new HashMap<>(ADMIN);
    headers.put("X-End-User", "last");
    sendAs(headers, "GET", "/a:other", "").expectStatus(200);
    while (searchLog("end_user", "last").isEmpty()) {
      Thread.sleep(20);
    }

    assertThat(searchLog("id", "a:named"))
        .satisfiesExactly(
            line -> assertThat(line).contains("_id_states"),
            line -> assertThat(line).contains("_erasures", "\"status\":403"),
            line -> assertThat(line).contains("_erasures", "\"status\":202"));
    assertThat(searchLog("id", "a:matched"))
        .anyMatch(line -> line.contains("_erasures") && line.contains("\"status\":200"))
        .anyMatch(line -> line.contains(orderId) && line.contains("\"user\":\"admin\""));
    assertThat(searchLog("id", "a:other")).hasSize(1);
  }

  private List<String> searchLog(String name, String value) throws Exception {
    return sendJson(
            "POST", "/_access_log/_search", "{'node':0,'%s':'%s'}".formatted(name, value), 200)
        .path("lines")
        .valueStream()
        .map(JsonNode::stringValue)
        .toList();
  }
}
