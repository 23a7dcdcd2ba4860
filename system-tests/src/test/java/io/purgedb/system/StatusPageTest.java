package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.security.auth.module.UnixSystem;
import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestDocument;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.harness.ThreeNodeTestBase;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.logging.Level;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Opens the status page in headless Chromium. */
@Order(3)
class StatusPageTest extends ThreeNodeTestBase {
  private ChromeDriver browser;
  private TestNode node;

  @BeforeEach
  void openPage() {
    node = cluster.getNode(0);
    browser = startBrowser();
    browser.get(node.getUrl() + "/_utils/");
    submitPassword(Launcher.PASSWORD);
    waitForText("#summary", "All copies are serving");
  }

  @AfterEach
  void closeBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void showsAFailedNodeAndItsCheckpointLag() {
    List<TestDocument> documents = database.createDocuments(node, "secret", 5);
    int copyCount = countElements(".copy");
    assertThat(copyCount).isGreaterThanOrEqualTo(24);

    cluster.getNode(2).killProcess();
    database.purgeAllRevisions(node, documents);
    waitForText("#summary", "Node 2 cannot be reached");
    assertThat(countElements(".copy[data-state=unreachable]")).isEqualTo(copyCount / 3);
    waitForText("#checkpoints", "peer all 2 10");
    waitForText("#latency", "POST /{db}/_purge");

    String reference = "<img src=x onerror=alert(1)> & Zoë";
    submitOrder(database.getPath("_erasures"), "secret0", reference);
    waitForText("#receipts", reference + " 0 of 1");
    waitForText("#receipts", "Node 2 must respond.");
    assertThat(countElements("img")).isZero();

    cluster.getNode(2).getFiles().deleteData();
    cluster.restoreNodes();
    waitForText("#catch-up", "2 complete");
    assertThat(getText("body")).doesNotContain("secret");
    assertThat(browser.manage().logs().get("browser").getAll())
        .noneMatch(
            entry ->
                entry.getLevel().equals(Level.SEVERE) && entry.getMessage().contains("_utils"));
  }

  @Test
  void namesASlowNodeAndItsCause() {
    browser.executeScript(
        """
        const sendRequest = fetch;
        window.fetch = async (url, options) => {
          const response = await sendRequest(url, options);
          if (!url.endsWith('/_cluster/status')) {
            return response;
          }
          const status = await response.json();
          Object.assign(status.nodes[1].load, {slow_resource: 'disk', weight: 1});
          return Response.json(status);
        };
        """);

    waitForText("#summary", "Node 1 has a slow disk");
    waitForText("#nodes", "slow disk 1");
  }

  @Test
  void marksItsDataAsStaleWhileTheServingNodeIsPausedOrDead() {
    node.pauseProcess();
    waitForText("#staleness", "does not answer");
    assertThat(countElements("#shards.stale, #nodes.stale")).isEqualTo(2);
    assertThat(getText("body")).doesNotContain("All copies are serving");

    node.resumeProcess();
    waitForText("body", "All copies are serving");
    assertThat(countElements("#shards.stale")).isZero();

    node.killProcess();
    waitForText("#staleness", "does not answer");
    assertThat(countElements("#shards.stale")).isOne();
  }

  @Test
  void asksForThePasswordOnANodeThatCannotConfirmTheSession() {
    browser.executeScript(
        """
        window.stalenessTexts = [];
        new MutationObserver(() => stalenessTexts.push(staleness.textContent))
          .observe(staleness, {childList: true, characterData: true, subtree: true});
        """);
    cluster.getNode(1).killProcess();
    cluster.getNode(2).killProcess();
    waitForText("#session-error", "cannot confirm the session");
    assertThat((String) browser.executeScript("return stalenessTexts.join()"))
        .doesNotContainPattern(":[0-9]+ does not answer");
    browser.navigate().refresh();
    waitForText("#session-error", "cannot confirm the session");
    submitPassword("mistyped");
    waitForText("#session-error", "incorrect");

    submitPassword(Launcher.PASSWORD);

    waitForText("#summary", "Nodes 1 and 2 cannot be reached");
    waitForText("#holds-staleness", "No current data.");
    waitForText("#backups-staleness", "No current data.");
    assertThat(browser.findElement(By.id("shards")).isDisplayed()).isTrue();
    waitForText("#checkpoints", "Nodes 1 and 2 reported no checkpoints.");
    assertThat(getText("#checkpoints")).doesNotContain("Every consumer");
  }

  @Test
  void listsOlderOrdersAndEachConsumerOfADatabaseWithALongName() {
    String name = "clinic-" + "x".repeat(52);
    node.sendUntilDefinite("PUT", "/" + name, null);
    for (String path : List.of("/" + name + "/", database.getPath(""))) {
      node.sendUntilDefinite("PUT", path + "_purge_consumers/warehouse", Map.of());
      submitOrder(path + "_erasures", "mistyped", "oldest case");
    }
    for (int index = 0; index < 20; index++) {
      submitOrder("/" + name + "/_erasures", "unknown" + index, "case " + index);
    }

    waitForText("#receipts", "saved " + name + " case 19 0 of 1");
    assertThat(getText("#receipts"))
        .contains("1 of the ids never existed.", "Standing: it refuses writes of its targets.")
        .doesNotContain("oldest case");
    pressButton("#older-receipts");
    waitForText("#receipts", name + " oldest case");
    waitForText("#receipts", "must wait for external/warehouse.");
    waitForText("#checkpoints", "external/warehouse " + name);
    assertThat(browser.executeScript("return receipts.scrollWidth - receipts.clientWidth"))
        .isEqualTo(0L);
    node.sendUntilDefinite("DELETE", "/" + name, null);
  }

  /** A real order fails only after a count of over 5 s, so the page gets a fixed receipt. */
  @Test
  void showsTheReasonOfAFailedOrderInTheLastOfManyDatabases() {
    List<String> paths = IntStream.range(10, 22).mapToObj(index -> "/ward" + index).toList();
    paths.forEach(path -> node.sendUntilDefinite("PUT", path + "?q=1", null));
    browser.executeScript(
        """
        const fetchFromNode = window.fetch;
        const receipt = {id: '1', reference: 'case 9', state: 'failed', error: 'Too many matches.', owed: [],
          created_at: '2027-01-01T00:00:00Z', erased_at: null, matched_count: 0, target_count: 0};
        window.fetch = async (url, options) => url.includes('/ward21/_erasures?state=failed')
          ? Response.json({erasures: [receipt]}) : fetchFromNode(url, options);
        """);

    waitForText("#shards", "ward21 1 shard 3 serving");
    waitForText("#receipts", "failed ward21 case 9");
    waitForText("#receipts", "Too many matches.");
    assertThat(browser.executeScript("return shards.scrollHeight > shards.clientHeight"))
        .as("the map scrolls instead of displacing the other sections")
        .isEqualTo(true);
    paths.forEach(path -> node.sendUntilDefinite("DELETE", path + "?erase_registry=true", null));
  }

  @Test
  void keepsNoCredentialsAfterTheSessionEnds() {
    pressButton("#sign-out");
    submitPassword("mistyped");
    waitForText("#session-error", "incorrect");
    assertThat(countElements(".copy")).isZero();
    assertThat(browser.manage().getCookieNamed("AuthSession")).isNull();
    assertThat(
            browser.executeAsyncScript(
                """
                fetch('/_cluster/status', {headers: {'X-Requested-With': 'fetch'}}).then((response) =>
                  arguments[0](`${response.status} ${response.headers.get('WWW-Authenticate')}`));
                """))
        .isEqualTo("401 null");
  }

  @Test
  void previewsSubmitsFindsDownloadsAndReleasesAnOrder(@TempDir Path directory) throws IOException {
    database.createDocuments(node, "visit", 3);
    node.sendUntilDefinite(
            "PUT", database.getPath("_legal_holds/court-17"), Map.of("ids", List.of("visit0")))
        .expectStatus(201);
    node.runCommand(0, "backup", database.getName(), directory.resolve("backup").toString());
    submitOrder(database.getPath("_erasures"), "visit2", "another case");
    waitForText("#holds", "court-17 " + database.getName());
    Polling.waitUntil(
        "the backup's age",
        () -> getText("#backups"),
        text -> text.matches(".*" + database.getName() + " \\d+ s.*"));
    waitForText("#order-database", database.getName());

    browser.findElement(By.cssSelector("option[value='" + database.getName() + "']")).click();
    browser.findElement(By.name("reference")).sendKeys(" case 44 ");
    browser.findElement(By.name("targets")).sendKeys("visit0\nvisit1\n");
    pressButton("#preview-order");
    waitForText("#order-result", "Matching documents: 2 (visit0, visit1)");
    assertThat(getText("#order-result")).contains("erased only after its release: 1");
    browser.findElement(By.name("targets")).sendKeys("\n");
    assertThat(browser.findElement(By.id("submit-order")).isDisplayed()).isFalse();
    pressButton("#preview-order");
    waitForText("#order-result", "Matching documents: 2");
    pressButton("#submit-order");
    waitForText("#order-result", "is accepted");
    waitForText("#receipts", "held " + database.getName() + " case 44");

    browser.findElement(By.name("search")).sendKeys("case 44  \n");
    waitForText("#receipts", "1 retained under legal hold: court-17.");
    assertThat(getText("#receipts")).doesNotContain("another case");
    browser.executeCdpCommand(
        "Browser.setDownloadBehavior",
        Map.of("behavior", "allow", "downloadPath", directory.toString()));
    pressButton(".download");
    Path receipt = directory.resolve("receipt-" + getText("#receipts code") + ".json");
    Polling.waitUntil("the download", () -> receipt.toFile().length(), sizeBytes -> sizeBytes > 0);
    assertThat(Files.readString(receipt)).contains("case 44", "signature");

    browser.executeScript("getSelection().selectAllChildren(receipts.querySelector('code'))");
    pressButton(".release");
    String question = browser.switchTo().alert().getText();
    browser.switchTo().alert().accept();
    assertThat(question)
        .contains(getText("#receipts code"), database.getName(), "court-17 still refuses");
    waitForText("#receipts", "Released by admin");
    assertThat(browser.executeScript("return String(getSelection())"))
        .isEqualTo(getText("#receipts code"));

    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 844, "deviceScaleFactor", 1, "mobile", true));
    assertThat(browser.executeScript("return receipts.scrollWidth - receipts.clientWidth"))
        .isEqualTo(0L);
    assertThat(browser.findElement(By.cssSelector("#receipts .text")).getSize().width)
        .isGreaterThan(200);
  }

  @Test
  void erasesNothingButThePreviewedDocumentsOfThePreviewedDatabase() {
    String path = "/previews";
    node.sendUntilDefinite("PUT", path + "?q=1", null);
    fillOrderForm("previews", "selector", "{\"patient\":1}");
    previewOrder("Submit the order in previews, although no document matches");
    node.sendUntilDefinite("PUT", path + "/first", Map.of("patient", 1)).expectStatus(201);
    assertOrderRefused(path + "/first");

    previewOrder("Erase 1 document in");
    node.sendUntilDefinite("POST", path + "/_purge", Map.of("first", "*")).expectStatus(201);
    node.sendUntilDefinite("PUT", path + "/second", Map.of("patient", 1)).expectStatus(201);
    assertOrderRefused(path + "/second");

    previewOrder("Erase 1 document in");
    node.sendUntilDefinite("DELETE", path, null);
    node.sendUntilDefinite("PUT", path + "?q=1", null);
    node.sendUntilDefinite("PUT", path + "/second", Map.of("patient", 1)).expectStatus(201);
    assertOrderRefused(path + "/second");

    node.sendUntilDefinite("DELETE", path + "?erase_registry=true", null);
  }

  @Test
  void namesUnconfirmedDevicesAndConsumersAndReleasesAfterASecondQuestion() {
    String path = "/devices";
    node.sendUntilDefinite("PUT", path + "?q=1&partitioned=true", null);
    node.putDocument(path + "/clinic:visit", Map.of());
    node.sendUntilDefinite("POST", path + "/_partition/clinic/_devices/tablet/check", Map.of())
        .expectStatus(201);
    node.sendUntilDefinite("PUT", path + "/_purge_consumers/mirror", Map.of());
    submitOrder(path + "/_erasures", "clinic:visit", "case 47");
    waitForText("#receipts", "must wait for external/mirror.");
    node.sendUntilDefinite(
            "POST", "/_cluster/checkpoints/expire?consumer=external/mirror", Map.of())
        .expectStatus(200);

    browser.findElement(By.name("search")).sendKeys("case 47\n");
    waitForText("#receipts", "Devices that may still hold the documents: 1.");
    assertThat(getText("#receipts")).contains("mirror may not have received the purges.");
    browser.executeScript("window.questions = []; window.confirm = (text) => questions.push(text)");
    pressButton(".release");

    waitForText("#receipts", "Released by admin");
    assertThat((String) browser.executeScript("return questions[1]"))
        .startsWith("Devices may still hold the documents")
        .endsWith(". Release the order anyway?");
    node.sendUntilDefinite("DELETE", path + "?erase_registry=true", null);
  }

  @Test
  void refusesASelectorWithARepeatedMember() {
    fillOrderForm(database.getName(), "leaves_only", "{\"n\":{\"$gte\":100},\"n\":{\"$lte\":105}}");

    pressButton("#preview-order");

    waitForText("#order-result", "repeats a member");
    assertThat(browser.findElement(By.id("submit-order")).isDisplayed()).isFalse();
  }

  @Test
  void reportsTrueCountsAndErrorsAndKeepsTypedInput() {
    database.purgeAllRevisions(node, database.createDocuments(node, "visit", 3).subList(0, 2));
    browser.findElement(By.name("search")).sendKeys("x\n");
    waitForText("#receipts", "No order has exactly this reference.");
    browser.findElement(By.name("search")).sendKeys(Keys.BACK_SPACE);
    fillOrderForm(database.getName(), "ids", "visit0\nvisit1\nvisit2");
    browser.executeScript(
        """
        const fetchFromNode = window.fetch;
        let postCount = 0;
        window.fetch = async (url, options) => {
          if (options.method && ++postCount === 1) {
            return new Response('<html>Bad Gateway</html>', {status: 502});
          }
          if (options.method && postCount === 3) {
            await new Promise((resolve) => window.resumeSubmission = resolve);
          }
          return fetchFromNode(url, options);
        };
        """);

    pressButton("#preview-order");
    waitForText("#order-result", "answered with status 502");
    previewOrder("Erase 1 document in");
    assertThat(getText("#order-result")).contains("Ids that are already purged: 2");
    WebElement button = browser.findElement(By.id("submit-order"));
    assertThat(List.of(button.getCssValue("color"), button.getCssValue("background-color")))
        .containsExactly("rgba(255, 255, 255, 1)", "rgba(179, 38, 30, 1)");
    pressButton("#submit-order");
    browser.findElement(By.name("partition")).sendKeys("next");
    browser.executeScript("resumeSubmission()");

    waitForText("#order-result", "is accepted");
    assertThat(browser.findElement(By.name("partition")).getDomProperty("value")).isEqualTo("next");
    waitForText("#receipts", database.getName() + " case 46");
  }

  private void fillOrderForm(String databaseName, String kind, String targets) {
    waitForText("#order-database", databaseName);
    browser.findElement(By.cssSelector("option[value='" + kind + "']")).click();
    browser.findElement(By.name("reference")).sendKeys("case 46");
    browser.findElement(By.name("targets")).sendKeys(targets);
    browser.findElement(By.cssSelector("option[value='" + databaseName + "']")).click();
  }

  private void previewOrder(String expectedLabel) {
    pressButton("#preview-order");
    waitForText("#order-result", "Matching documents");
    assertThat(getText("#submit-order")).contains(expectedLabel);
  }

  private void assertOrderRefused(String documentPath) {
    pressButton("#submit-order");
    waitForText("#order-result", "so nothing was erased");
    node.sendUntilDefinite("GET", documentPath, null).expectStatus(200);
  }

  @Test
  void keepsTheOrdersOfADeletedDatabase() {
    database.createDocuments(node, "visit", 1);
    cluster.getNode(2).killProcess();
    submitOrder(database.getPath("_erasures"), "visit0", "case 45");
    waitForText("#receipts", "saved " + database.getName() + " case 45");

    node.sendUntilDefinite("DELETE", "/" + database.getName(), null);

    waitForText("#receipts", "saved " + database.getName() + " (deleted) case 45");
    String orderId =
        node.sendUntilDefinite("GET", database.getPath("_erasures"), null)
            .expectStatus(200)
            .requiredAt("/erasures/0/id")
            .stringValue();
    assertThat(
            node.sendUntilDefinite("GET", database.getPath("_erasures/" + orderId), null)
                .expectStatus(200)
                .required("database")
                .stringValue())
        .isEqualTo(database.getName());
  }

  @Test
  void keepsTheWarningOfASignOutWithoutAQuorum() {
    cluster.getNode(1).killProcess();
    cluster.getNode(2).killProcess();

    pressButton("#sign-out");

    waitForText("#session-error", "This browser is signed out.");
    browser.navigate().refresh();
    waitForText("#session-error", "This browser is signed out.");
  }

  @Test
  void worksBehindAProxyWithAPathPrefix() throws IOException {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (HttpClient client = HttpEndpoint.createClient()) {
      proxy.createContext("/db", exchange -> forwardRequest(client, exchange));
      proxy.start();
      String url = "http://127.0.0.1:" + proxy.getAddress().getPort() + "/db";

      browser.get(url + "/_utils");

      waitForText("#summary", "All copies are serving");
      assertThat(browser.findElement(By.id("sign-in")).isDisplayed()).isFalse();
    } finally {
      proxy.stop(0);
    }
  }

  private void forwardRequest(HttpClient client, HttpExchange exchange) throws IOException {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(
                    node.getUrl() + exchange.getRequestURI().toString().substring("/db".length())))
            .header("Cookie", exchange.getRequestHeaders().getFirst("Cookie"))
            .build();
    HttpResponse<byte[]> response =
        client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
    exchange.getResponseHeaders().putAll(response.headers().map());
    exchange.sendResponseHeaders(response.statusCode(), response.body().length);
    try (exchange) {
      exchange.getResponseBody().write(response.body());
    }
  }

  private void submitPassword(String password) {
    waitForText("body", "Sign in as");
    browser.executeScript("document.getElementById('sign-in').reset()");
    browser.findElement(By.name("name")).sendKeys(Launcher.USER);
    browser.findElement(By.name("password")).sendKeys(password + "\n");
  }

  private void submitOrder(String path, String id, String reference) {
    node.sendUntilDefinite("POST", path, Map.of("ids", List.of(id), "reference", reference))
        .expectStatus(202);
  }

  /**
   * Uses the keyboard. A click goes to coordinates that the driver has computed earlier, and misses
   * without an error if the update of a table has moved the button meanwhile.
   */
  private void pressButton(String selector) {
    browser.findElement(By.cssSelector(selector)).sendKeys(Keys.ENTER);
  }

  private int countElements(String selector) {
    return browser.findElements(By.cssSelector(selector)).size();
  }

  /** Uses one script, because the page may reload between two commands. */
  private String getText(String selector) {
    return String.valueOf(
            browser.executeScript(
                "return document.querySelector(arguments[0])?.innerText", selector))
        .replaceAll("\\s+", " ");
  }

  private void waitForText(String selector, String expectedText) {
    Polling.waitUntil(
        "'" + expectedText + "' in " + selector,
        () -> getText(selector),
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
