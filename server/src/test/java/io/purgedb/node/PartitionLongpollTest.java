package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Longpolls of a partition on a node whose subscription lets them wait without a query. */
@Timeout(120)
final class PartitionLongpollTest {
  private static final String FEED_PATH = "/db/_partition/own/_changes?feed=longpoll";

  @Test
  void longpollEndsWithARowOrAtItsTimeout(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.startNodes().send(0, ADMIN, "PUT", "/db?q=1&partitioned=true", "").expectStatus(201);
      cluster.waitUntilAvailable(0, "/db");
      String since = "0";
      for (int timeoutMillis : new int[] {200, 1, 1200}) {
        String path = FEED_PATH + "&since=" + since;
        Future<JsonNode> poll =
            executor.submit(() -> cluster.send(0, ADMIN, "GET", path, "").expectStatus(200));
        cluster.send(0, ADMIN, "PUT", "/db/other:" + timeoutMillis, "{}").expectStatus(201);
        cluster.send(0, ADMIN, "PUT", "/db/own:" + timeoutMillis, "{}").expectStatus(201);

        assertThat(poll.get().findValuesAsString("id")).containsExactly("own:" + timeoutMillis);

        since = poll.get().path("last_seq").stringValue();
        JsonNode idle =
            cluster
                .send(
                    0,
                    ADMIN,
                    "GET",
                    FEED_PATH + "&timeout=" + timeoutMillis + "&since=" + since,
                    "")
                .expectStatus(200);
        assertThat(idle.toString())
            .isEqualTo("{\"results\":[],\"last_seq\":\"" + since + "\",\"pending\":0}");
      }
    }
  }
}
