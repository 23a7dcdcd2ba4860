package io.purgedb.http.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.testing.KnownBugs;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The known issues of views. */
class OpenViewBugsTest {
  private final QueryCluster cluster = new QueryCluster(1, 1);

  @Test
  void expectedFailureUnchangedRowOccursOnceIfItsDocumentGainsAnEmission() {
    RouteTable routes = new RouteTable();
    new QueryRoutes(
            cluster.getQueries(0), cluster.createAttachmentService(0), cluster.createPipeline(0))
        .addTo(routes);
    cluster.write(
        "_design/app",
        """
        {"views":{"v":{"map":
          "function (doc) { if (doc.hasSecondRow) emit(0); emit(doc._id, doc.padding); }"}}}""");
    List<String> ids = QueryCluster.createIds("id", 60);
    String template = "{\"hasSecondRow\":%b,\"padding\":\"" + "x".repeat(200_000) + "\"}";
    cluster.write(ids, template.formatted(false));

    List<String> rowIds =
        new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase)
            .sendPostWithPause(
                "/patients/_design/app/_view/v",
                "{}",
                () -> cluster.write(ids, template.formatted(true)))
            .json()
            .findValuesAsString("id");

    assertThat(rowIds).containsAll(ids);
    KnownBugs.expectFailure("Q53", () -> assertThat(rowIds).doesNotHaveDuplicates());
  }

  @Test
  void expectedFailureBuiltInReducerMayPrecedeAComment() {
    String template = "{\"views\":{\"v\":{\"map\":\"function () {}\",\"reduce\":\"%s\"}}}";
    cluster.write("_design/plain", template.formatted("_sum"));

    CompletableFuture<?> write =
        cluster.startWrite(
            "_design/commented", QueryCluster.createContent(template.formatted("_sum // total")));
    cluster.scheduler.runUntil(write::isDone);

    KnownBugs.expectFailure("M52", () -> assertThat(write).isCompleted());
  }
}
