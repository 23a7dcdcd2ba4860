package io.purgedb.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.EditCaller;
import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Revision;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A validation whose design document is too large for the metadata. */
class LargeModulesTest {
  private final QueryCluster cluster = new QueryCluster(3, 2);
  private final List<EditPipeline> pipelines =
      List.of(cluster.createPipeline(0), cluster.createPipeline(1));

  @Test
  void everyNodeLoadsTheCurrentModules() {
    Revision revision = null;
    for (String message : List.of("first", "second")) {
      revision =
          cluster
              .await(startWrite(0, "_design/rules", revision, createDesign(message)))
              .revisions()
              .getFirst();

      assertThat(cluster.awaitFailure(startWrite(1, "a", null, "{}")).getReason())
          .isEqualTo(message + " 110000 _design/rules");
      cluster.await(startWrite(1, message, null, "{\"type\":1}"));
    }
  }

  private static String createDesign(String message) {
    return """
        {"page":"%s","lib":"exports.message = '%s'","validate_doc_update":
         "function (doc) { if (!doc.type) throw {forbidden: [require('lib').message, this.page.length, this._id].join(' ')}; }"}"""
        .formatted("x".repeat(110_000), message);
  }

  private CompletableFuture<EditResult> startWrite(
      int nodeId, String id, Revision parent, String body) {
    return pipelines
        .get(nodeId)
        .bindCaller(EditCaller.UNNAMED_ADMIN)
        .edit(
            cluster.getDatabase(),
            new Edit.Update(id.getBytes(UTF_8), parent, QueryCluster.createContent(body)));
  }
}
