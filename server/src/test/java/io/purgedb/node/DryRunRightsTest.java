package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;

import java.util.Map;
import org.junit.jupiter.api.Test;

final class DryRunRightsTest extends SingleNodeTestBase {
  private static final String PATH = "/_partition/a/_erasures?dry_run=true";
  private static final String EQUALITY = "{'selector':{'code':'asthma'}}";
  private static final String PATTERN =
      "{'selector':{'code':{'$beginsWith':'a'}},'leaves_only':true}";

  @Test
  void aPatternNeedsTheRightToReadEveryDocument() throws Exception {
    Map<String, String> eraser = cluster.createUser("eraser", "privacy:a");
    Map<String, String> reader = cluster.createUser("reader", "privacy:a", "read:a");
    sendJson(
        "PUT",
        "/_security",
        "{'partitions':{'readers':['read:{partition}'],'erasers':['privacy:{partition}']}}",
        200);
    putDocument("/a:1", "{'code':'asthma'}");

    sendAs(eraser, "POST", PATH, EQUALITY).expectStatus(200);
    sendAs(eraser, "POST", PATH, PATTERN).expectStatus(403);
    sendAs(
            eraser,
            "POST",
            "/_partition/a/_erasures",
            PATTERN.replace("{'selector'", "{'reference':'r','selector'"))
        .expectStatus(403);
    sendAs(reader, "POST", PATH, PATTERN).expectStatus(200);

    sendJson("PUT", "/_legal_holds/case", "{'ids':['a:1'],'block_reads':true}", 201);
    sendAs(reader, "POST", PATH, PATTERN).expectStatus(403);
    sendAs(ADMIN, "POST", PATH, PATTERN).expectStatus(200);
  }
}
