package io.purgedb.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.TestDocument;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.harness.ThreeNodeTestBase;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Scrapes the metrics. */
class MonitoringTest extends ThreeNodeTestBase {
  private static final String METRICS_PATH = "/_node/_local/_prometheus";

  @Test
  void servesEveryMetricOfTheAlertRulesToTheMetricsRoleOnly() throws Exception {
    TestNode node = cluster.getNode(0);
    node.sendUntilDefinite("PUT", "/_users", null);
    for (String role : List.of("_metrics", "clerk")) {
      node.putDocument(
          "/_users/org.couchdb.user:user" + role,
          Map.of("type", "user", "name", "user" + role, "password", "pw", "roles", List.of(role)));
    }
    List<TestDocument> documents = database.createDocuments(node, "secret", 5);
    cluster.getNode(2).killProcess();
    database.purgeAllRevisions(node, documents);
    assertThat(sendGet(METRICS_PATH, "userclerk").statusCode()).isEqualTo(401);
    assertThat(sendGet("/_cluster/status", "user_metrics").statusCode()).isEqualTo(401);

    String metrics = sendGet(METRICS_PATH, "user_metrics").body();
    assertThat(metrics)
        .doesNotContain("secret")
        .containsPattern(
            "purgedb_checkpoint_lag_records\\{consumer=\"node/2\",database=\"test-.*\"} 5.0")
        .containsPattern("purgedb_http_responses_total\\{status=\"401\"} 2.0")
        .containsPattern(
            "duration_seconds_count\\{method=\"POST\",route=\"/\\{db}/_purge\"} [1-9]");
    String rules =
        Files.readString(Path.of(System.getProperty("purgedb.home"), "monitoring/alerts.yml"));
    assertThat(Pattern.compile("purgedb_\\w+").matcher(rules).results().map(MatchResult::group))
        .isNotEmpty()
        // It has one series for each database with a standby.
        .filteredOn(name -> !name.equals("purgedb_standby_lag_seconds"))
        .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name + "[ {]"));
  }

  @Test
  void alertRulesPassTheirTests() throws Exception {
    String command = System.getenv("PROMTOOL_COMMAND");
    assumeTrue(command != null, "PROMTOOL_COMMAND is not set");
    Path testFile = Path.of(System.getProperty("purgedb.home"), "monitoring/alerts-test.yml");

    Process process =
        new ProcessBuilder(command, "test", "rules", testFile.toString())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private HttpResponse<String> sendGet(String path, String user) throws Exception {
    String credentials = Base64.getEncoder().encodeToString((user + ":pw").getBytes(UTF_8));
    try (HttpClient client = HttpEndpoint.createClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create(cluster.getNode(0).getUrl() + path))
              .header("Authorization", "Basic " + credentials)
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
