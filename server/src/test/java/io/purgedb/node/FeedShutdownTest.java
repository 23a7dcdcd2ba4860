package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

@Timeout(120)
final class FeedShutdownTest {
  @ParameterizedTest
  @ValueSource(strings = {"longpoll", "continuous"})
  void waitingFeedEndsWithItsPositionWhenTheNodeStops(String feedType, @TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1)) {
      cluster.startNodes().createDatabase("db");
      String path = "/db/_changes?heartbeat=10&since=now&feed=" + feedType;
      HttpResponse<InputStream> response =
          cluster.client.send(
              cluster.createRequest(0, ADMIN, "GET", path, ""), BodyHandlers.ofInputStream());

      cluster.getNode(0).close();

      String body = new String(response.body().readAllBytes(), UTF_8);
      assertThat(JsonMapper.shared().readTree(body).path("last_seq").isString()).isTrue();
      assertThat(response.headers().firstValue("X-Accel-Buffering")).contains("no");
    }
  }
}
