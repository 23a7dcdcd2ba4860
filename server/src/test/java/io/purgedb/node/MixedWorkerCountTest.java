package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(120)
final class MixedWorkerCountTest {
  @Test
  void eachNodeErasesDocumentsOfAllShardsAndSeesEachCopyOnce(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 3).withWorkerCounts(2, 3, 1)) {
      cluster.startNodes().send(0, ADMIN, "PUT", "/mixed?q=6", "").expectStatus(201);
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        String document = "{\"node\":" + nodeId + "}";
        String body = "{\"docs\":" + Collections.nCopies(30, document) + "}";
        cluster.send(nodeId, ADMIN, "POST", "/mixed/_bulk_docs", body).expectStatus(201);
        assertThat(countDocuments(cluster, (nodeId + 1) % 3)).isEqualTo(30);

        JsonNode receipt =
            cluster
                .send(
                    nodeId,
                    ADMIN,
                    "POST",
                    "/mixed/_erasures",
                    "{\"reference\":\"case 1\",\"selector\":" + document + "}")
                .expectStatus(202);
        waitForMember(
            cluster,
            nodeId,
            "/mixed/_erasures/" + receipt.required("id").asString(),
            "state",
            "erased");

        assertThat(countDocuments(cluster, (nodeId + 2) % 3)).isZero();
        assertThat(
                waitForMember(cluster, nodeId, "/_cluster/status", "is_converged", "true")
                    .path("copies"))
            .hasSize(18);
      }
    }
  }

  private static int countDocuments(LocalCluster cluster, int nodeId) throws Exception {
    return cluster
        .sendGet(nodeId, ADMIN, "/mixed/_all_docs")
        .expectStatus(200)
        .required("rows")
        .size();
  }

  private static JsonNode waitForMember(
      LocalCluster cluster, int nodeId, String path, String name, String expected)
      throws Exception {
    while (true) {
      JsonNode response = cluster.sendGet(nodeId, ADMIN, path).expectStatus(200);
      if (response.required(name).asString().equals(expected)) {
        return response;
      }
      Thread.sleep(50);
    }
  }
}
