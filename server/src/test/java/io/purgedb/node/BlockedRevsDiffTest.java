package io.purgedb.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class BlockedRevsDiffTest extends SingleNodeTestBase {
  @Test
  void possibleAncestorsNameNoRevisionOfABlockedDocument() throws Exception {
    String blockedRevision = putDocument("/a:blocked", "{'code':1}");
    String visibleRevision = putDocument("/a:visible", "{'code':2}");
    sendJson("PUT", "/_legal_holds/case", "{'ids':['a:blocked'],'block_reads':true}", 201);
    String missingRevision = "9-" + "a".repeat(32);
    String body = "{'a:blocked':['%1$s'],'a:visible':['%1$s']}".formatted(missingRevision);

    assertThat(sendJson("POST", "/_revs_diff", body, 200).toString())
        .contains("a:blocked", visibleRevision)
        .doesNotContain(blockedRevision);
    assertThat(sendJson("POST", "/_revs_diff", "{'a:blocked':['" + blockedRevision + "']}", 200))
        .as("a replicator that has the revision must not send it again")
        .isEmpty();
  }

  @Test
  void purgeDiffListsOnlyTheNamedLeavesOfABlockedDocument() throws Exception {
    putDocument("/a:blocked", "{'code':1}");
    sendJson("POST", "/_purge", "{'a:blocked':'*'}", 201);
    String revision = putDocument("/a:blocked", "{'code':2}");
    sendJson("PUT", "/_legal_holds/case", "{'ids':['a:blocked'],'block_reads':true}", 201);
    String history = "{'start':%s,'ids':['%s']}".formatted((Object[]) revision.split("-"));

    assertThat(sendJson("POST", "/_purge_diff", "{'a:blocked':[]}", 200).findValue("leaves"))
        .as("a device would remove a document without leaves")
        .hasToString("[\"1-" + "f".repeat(32) + "\"]");
    assertThat(
            sendJson("POST", "/_purge_diff", "{'a:blocked':[" + history + "]}", 200)
                .findValue("leaves"))
        .hasToString("[\"" + revision + "\"]");
  }
}
