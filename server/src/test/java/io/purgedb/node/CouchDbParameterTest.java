package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * Sends each row of {@code couchdb-parameters.csv}. The letters A to D abbreviate revision hashes,
 * and the patterns match the response's headers and body without quotes.
 */
@Timeout(120)
final class CouchDbParameterTest {
  private static final Pattern ABBREVIATED_HASH = Pattern.compile("\\b[A-D]\\b");
  private static final Pattern HASH = Pattern.compile("([a-d])\\1{31}");
  private static final String SEARCH_DESIGN = "{'nouveau':{'s':{'fields':['note']}}}";

  private static LocalCluster cluster;

  @BeforeAll
  static void storeDocuments(@TempDir Path directory) throws Exception {
    cluster = new LocalCluster(directory, 1).startNodes();
    cluster.createDatabase("w");
    cluster.createDatabase("_users");
    cluster.createDatabase("_replicator");
    sendPut("/t?q=1", "");
    sendPut("/p?q=2&partitioned=true", "");
    sendPut(
        "/_users/org.couchdb.user:ann",
        "{'type':'user','name':'ann','password':'secret','roles':[]}");
    storeLeaf("/t/a", "A", "'n':1," + formatAttachment("0123456789", 1));
    storeLeaf("/t/b", "BA", "'n':2," + formatAttachment("loser", 2));
    storeLeaf("/t/b", "CA", "'n':3," + formatAttachment("winner", 2));
    storeLeaf("/t/b", "DA", "'_deleted':true");
    storeLeaf("/t/c", "A", "'n':4");
    storeLeaf("/t/d", "BA", "'_deleted':true");
    storeLeaf("/t/purged", "BA", "'_deleted':true");
    cluster.send(0, ADMIN, "POST", "/t/_purge", "{\"purged\":\"*\"}").expectStatus(201);
    sendPut("/t/_local/l", "{}");
    sendPut("/t/_design/s", SEARCH_DESIGN);
    sendPut("/p/_design/s", SEARCH_DESIGN);
    sendPut("/p/x:1", "{'note':'flu'}");
    sendPut("/p/y:1", "{'note':'flu'}");
    for (int id = 0; id < 10; id++) {
      storeLeaf("/w/" + id, "A", formatAttachment("data", 1));
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @ParameterizedTest(name = "{0} {1} {2}")
  @CsvFileSource(resources = "/couchdb-parameters.csv", delimiter = '|')
  void parameterIsAppliedOrRefused(
      String requestLine, String body, String header, int expectedStatus, String expectedPatterns)
      throws Exception {
    String[] parts = expandHashes(requestLine).split("[ ?]", 3);
    URI target = new URI(null, null, parts[1], parts.length > 2 ? parts[2] : null, null);
    String content = expandHashes(Objects.requireNonNullElse(body, ""));
    HttpResponse<String> response =
        cluster.send(0, createHeaders(header), parts[0], target.toString(), content).response();

    String text =
        HASH.matcher(response.headers().map() + "\n" + response.body())
            .replaceAll(hash -> hash.group(1).toUpperCase(Locale.ROOT))
            .replace("\"", "");
    assertThat(response.statusCode()).as(text).isEqualTo(expectedStatus);
    for (String pattern : expectedPatterns.split(" ", -1)) {
      if (pattern.startsWith("!")) {
        assertThat(text).doesNotContainPattern(pattern.substring(1));
      } else {
        assertThat(text).containsPattern("(?m)" + pattern);
      }
    }
  }

  /** {@code Authorization} names a user, or is empty for an anonymous request. */
  private static Map<String, String> createHeaders(String header) {
    if (header == null) {
      return ADMIN;
    }
    String[] parts = expandHashes(header).split(": ?", 2);
    if (parts[0].equals("Authorization")) {
      return parts[1].isEmpty() ? Map.of() : LocalCluster.createBasicHeader(parts[1], "secret");
    }
    Map<String, String> headers = new HashMap<>(ADMIN);
    headers.put(parts[0], parts[1]);
    return headers;
  }

  private static String expandHashes(String text) {
    return ABBREVIATED_HASH
        .matcher(text)
        .replaceAll(letter -> letter.group().toLowerCase(Locale.ROOT).repeat(32));
  }

  /** {@code history} has one letter for each revision, newest first. */
  private static void storeLeaf(String path, String history, String members) throws Exception {
    String hashes = String.join("','", history.chars().mapToObj(Character::toString).toList());
    sendPut(
        path + "?new_edits=false",
        "{'_revisions':{'start':%d,'ids':['%s']},%s}"
            .formatted(history.length(), expandHashes(hashes), members));
  }

  private static String formatAttachment(String text, int revisionPosition) {
    return "'_attachments':{'f':{'content_type':'text/plain','revpos':%d,'data':'%s'}}"
        .formatted(revisionPosition, Base64.getEncoder().encodeToString(text.getBytes(UTF_8)));
  }

  private static void sendPut(String path, String json) throws Exception {
    cluster.send(0, ADMIN, "PUT", path, json.replace('\'', '"')).expectStatus(201);
  }
}
