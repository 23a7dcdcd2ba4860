package io.purgedb.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestDocument;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.harness.ThreeNodeTestBase;
import java.io.File;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.logging.Level;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Scrapes the metrics, and opens the status page in headless Chromium. */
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
    assertThat(sendGet("/_utils", "user_metrics").statusCode()).isEqualTo(401);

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
        .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name + "[ {]"));
  }

  @Test
  void showsAFailedNodeAndItsCheckpointLagInTheBrowser() {
    TestNode node = cluster.getNode(0);
    List<TestDocument> documents = database.createDocuments(node, "secret", 5);
    ChromeDriver browser = startBrowser();
    try {
      browser.get(node.getUrl() + "/_up");
      browser.executeAsyncScript(
          """
          fetch('/_session', {method: 'POST', body: new URLSearchParams(arguments[0])})
            .then(() => arguments[1]());
          """,
          Map.of("name", Launcher.USER, "password", Launcher.PASSWORD));
      browser.get(node.getUrl() + "/_utils/");
      waitForText(browser, "summary", "All copies are serving");
      int copyCount = browser.findElements(By.className("copy")).size();
      assertThat(copyCount).isGreaterThanOrEqualTo(24);

      cluster.getNode(2).killProcess();
      database.purgeAllRevisions(node, documents);
      waitForText(browser, "summary", "Unreachable nodes: 2");
      assertThat(browser.findElements(By.cssSelector(".copy[data-state=unreachable]")))
          .hasSize(copyCount / 3);
      waitForText(browser, "checkpoints", "peer 2 10");
      waitForText(browser, "latency", "POST /{db}/_purge");

      String reference = "<img src=x onerror=alert(1)> & Zoë";
      node.sendUntilDefinite(
              "POST",
              database.getPath("_erasures"),
              Map.of("ids", List.of("secret0"), "reference", reference))
          .expectStatus(202);
      waitForText(browser, "receipts", reference + " saved 1 / 1");
      assertThat(browser.findElements(By.tagName("img"))).isEmpty();

      cluster.getNode(2).getFiles().deleteData();
      cluster.restoreNodes();
      waitForText(browser, "catch-up", "2 complete");
      assertThat(browser.findElement(By.tagName("body")).getText()).doesNotContain("secret");
      assertThat(browser.manage().logs().get("browser").getAll())
          .noneMatch(
              entry ->
                  entry.getLevel().equals(Level.SEVERE) && entry.getMessage().contains("_utils"));

      node.killProcess();
      waitForText(browser, "summary", "No current data");
    } finally {
      browser.quit();
    }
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

  private static void waitForText(ChromeDriver browser, String elementId, String expectedText) {
    Polling.waitUntil(
        "'" + expectedText + "' in #" + elementId,
        () -> browser.findElement(By.id(elementId)).getText(),
        text -> text.contains(expectedText));
  }

  private static ChromeDriver startBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1400,1000",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findProgram("chromedriver"))
            .build(),
        options);
  }

  /** Skips the test without the program. {@code .ci/run} installs it. */
  private static File findProgram(String name) {
    Optional<File> program =
        Stream.of(System.getenv("PATH").split(":"))
            .map(directory -> new File(directory, name))
            .filter(File::canExecute)
            .findFirst();
    assumeTrue(program.isPresent(), name + " is not on PATH");
    return program.orElseThrow();
  }
}
