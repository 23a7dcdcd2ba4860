package io.purgedb.http.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.testing.KnownBugs;
import org.junit.jupiter.api.Test;

/** The known issues of views. */
class OpenViewBugsTest {
  private final QueryCluster cluster = new QueryCluster(1, 1);

  @Test
  void expectedFailureViewAnswersAlthoughADocumentExceedsALimit() {
    RouteTable routes = new RouteTable();
    new QueryRoutes(
            cluster.getQueries(0), cluster.createAttachmentService(0), cluster.createPipeline(0))
        .addTo(routes);
    cluster.write(
        "_design/app",
        "{\"views\":{\"v\":{\"map\":\"function (doc) { while (doc.count--) emit(doc._id); }\"}}}");
    cluster.write("small", "{\"count\":1}");
    cluster.write("large", "{\"count\":10001}");

    SimulatedClient.Reply reply =
        new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase)
            .sendPost("/patients/_design/app/_view/v", "{\"key\":\"small\"}");

    assertThat(reply.json().path("error").asString("script_error")).isEqualTo("script_error");
    KnownBugs.expectFailure("J24", () -> assertThat(reply.status()).isEqualTo(200));
  }
}
