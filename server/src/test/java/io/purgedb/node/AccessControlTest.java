package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static io.purgedb.node.LocalCluster.ALLOWED_ORIGIN;
import static io.purgedb.node.LocalCluster.ANONYMOUS;
import static io.purgedb.node.LocalCluster.createBasicHeader;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.http.Access;
import io.purgedb.http.Route;
import io.purgedb.node.LocalCluster.Reply;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Users, sessions and security objects on three nodes with the production routes. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class AccessControlTest {
  private static final String USER_PATH = "/_users/org.couchdb.user:";
  private static final String SECURITY =
      "{\"admins\":{\"names\":[\"owner\"]},\"members\":{\"roles\":[\"clinic\"]}}";

  private Path directory;
  private LocalCluster cluster;
  private Map<String, String> owner;
  private Map<String, String> member;
  private Map<String, String> nonMember;
  private int databaseCount;
  private String path;

  @BeforeAll
  @Timeout(120)
  void startCluster(@TempDir Path directory) throws Exception {
    this.directory = directory;
    cluster = new LocalCluster(directory, 3);
    cluster.startNodes().createDatabase("_users");
    owner = cluster.createUser("owner");
    member = cluster.createUser("member", "clinic");
    nonMember = cluster.createUser("non-member", "other");
  }

  @BeforeEach
  void createDatabase() throws Exception {
    String name = "db" + databaseCount++;
    path = "/" + name;
    cluster.createDatabase(name);
    putSecurity(SECURITY);
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void everyRouteRefusesCallersBelowItsAccessLevel() throws Exception {
    List<String> publicRoutes = new ArrayList<>();
    List<String> userRoutes = new ArrayList<>();
    for (Route route : cluster.getNode(0).getRoutes()) {
      if (route.access() == Access.PUBLIC || route.access() == Access.OPTIONAL_CREDENTIALS) {
        publicRoutes.add(describeRoute(route));
        continue;
      }
      assertRefused(route, path, ANONYMOUS, 401);
      assertRefused(route, "/absent", ANONYMOUS, 401);
      assertRefused(route, path, createBasicHeader("admin", "wrong"), 401);
      if (route.access() == Access.USER && !route.pattern().startsWith("/{db}")) {
        userRoutes.add(describeRoute(route));
        continue;
      }
      assertRefused(route, path, nonMember, 401, 403);
      assertRefused(route, "/_users", owner, 401, 403);
      if (route.access().compareTo(Access.MEMBER) > 0) {
        assertRefused(route, path, member, 401, 403);
      }
      if (route.access() == Access.SERVER_ADMIN) {
        assertRefused(route, path, owner, 401);
      }
    }
    // A route outside a database that needs no admin must reveal and change no data of others.
    assertThat(publicRoutes)
        .containsExactlyInAnyOrder(
            "GET /_up",
            "GET /_live",
            "GET /_session",
            "POST /_session",
            "DELETE /_session",
            "GET /_utils",
            "GET /_utils/status.css",
            "GET /_utils/status.js",
            "GET /_utils/elements.js",
            "GET /_utils/compliance.js",
            "GET /_utils/orders.js",
            "GET /_utils/latency.js",
            "GET /_utils/receipts.js",
            "GET /_utils/session.js");
    assertThat(userRoutes)
        .containsExactlyInAnyOrder(
            "GET /",
            "GET /{name}/_partition",
            "GET /_uuids",
            "GET /_receipt_key",
            "GET /_session/user",
            "PUT /_session/user");
  }

  @Test
  void membersChangeNothingButOrdinaryDocuments() {
    assertThat(cluster.getNode(0).getRoutes())
        .filteredOn(route -> route.access() == Access.MEMBER)
        .map(AccessControlTest::describeRoute)
        .map(route -> route.replace("/_partition/{partition}", ""))
        .filteredOn(route -> !route.matches("(GET|HEAD) .*"))
        .allMatch(
            route ->
                route.matches(
                    "(PUT|DELETE) /\\{db}/(\\{id}|_local)(/.*)?|(POST|PUT) /\\{db}/_design/\\{name}/_.*"
                        + "|POST /\\{db}(/_(aggregate|all_docs|bulk_docs|bulk_get|changes|design_docs|local_docs"
                        + "|(all|design|local)_docs/queries"
                        + "|ensure_full_commit|explain|find|missing_revs|revs_diff|purge_diff|devices/[^/]+/(check|confirmation)))?"));
  }

  @Test
  void databaseIsAdminOnlyUntilOpened() throws Exception {
    cluster.createDatabase("closed");
    cluster.sendGet(1, member, "/closed").expectStatus(403);
    putSecurity("{}");
    cluster.sendGet(1, member, path).expectStatus(403);
    cluster.sendGet(1, ANONYMOUS, path).expectStatus(401);

    putSecurity("{\"members\":{\"roles\":[\"_public\"]},\"admins\":{\"roles\":[\"_public\"]}}");

    cluster.send(1, ANONYMOUS, "PUT", path + "/a", "{}").expectStatus(201);
    cluster.send(1, ANONYMOUS, "PUT", path + "/_design%2Fa", "{}").expectStatus(403);
    cluster.send(1, ANONYMOUS, "POST", path + "/_purge", "{\"a\":\"*\"}").expectStatus(401);
  }

  @Test
  void refusesMalformedSecurityObjects() throws Exception {
    for (String body :
        List.of(
            "[]",
            "{\"members\":[]}",
            "{\"a\":" + "9".repeat(999) + "e5}",
            "{\"admins\":{\"names\":\"a\"}}",
            "{\"members\":{\"roles\":[1]}}")) {
      cluster.send(0, ADMIN, "PUT", path + "/_security", body).expectStatus(400);
    }
    assertThat(cluster.sendGet(2, member, path + "/_security").expectStatus(200))
        .hasToString(SECURITY);
    cluster.send(0, ADMIN, "PUT", "/_users/_security", SECURITY).expectStatus(403);
  }

  @Test
  void designDocumentsNeedAnAdminByEveryRoute() throws Exception {
    String revision =
        cluster
            .send(0, owner, "PUT", path + "/_design%2Fa", "{}")
            .expectStatus(201)
            .path("rev")
            .stringValue();
    for (Route route : cluster.getNode(0).getRoutes()) {
      if (describeRoute(route).matches("(PUT|DELETE) /\\{db}/\\{id}.*")) {
        for (String id : List.of("_design/a", "_design%2Fa", "%5Fdesign%2fa")) {
          String target =
              fillPattern(route.pattern().replace("{id}", id), path) + "?rev=" + revision;
          cluster.send(1, member, route.method().name(), target, "{}").expectStatus(403);
        }
      }
    }
    String document = "{\"_id\":\"\\u005fdesign/b\",\"_rev\":\"1-" + "a".repeat(32) + "\"}";
    cluster.send(1, member, "POST", path, "{\"_id\":\"_design/b\"}").expectStatus(403);
    cluster.send(1, member, "POST", path + "?new_edits=false", document).expectStatus(403);
    for (String body :
        List.of(
            "{\"docs\":[{\"_id\":\"_design/b\"},{\"_id\":\"c\"}]}",
            "{\"new_edits\":false,\"docs\":[" + document + "]}")) {
      JsonNode rows = cluster.send(1, member, "POST", path + "/_bulk_docs", body).expectStatus(201);
      assertThat(rows.path(0).path("error").stringValue()).isEqualTo("forbidden");
    }

    JsonNode rows = cluster.sendGet(2, member, path + "/_all_docs").expectStatus(200).path("rows");
    assertThat(rows.findValuesAsString("id")).containsExactly("_design/a", "c");
    assertThat(rows.findValuesAsString("rev")).contains(revision);
    cluster.send(1, owner, "POST", path + "/_purge", "{\"_design/a\":\"*\"}").expectStatus(201);
  }

  @Test
  void storesNoPlaintextPassword() throws Exception {
    String user =
        "{\"_id\":\"org.couchdb.user:%s\",\"type\":\"user\",\"name\":\"%<s\",\"roles\":[],"
            + "\"password\":\"plaintext-1\",\"\\u0070assword\":\"plaintext-2\"%s}";
    cluster.send(0, ADMIN, "POST", "/_users", user.formatted("a", "")).expectStatus(201);
    String documents = user.formatted("b", "") + "," + user.formatted("c", ",\"_deleted\":true");
    cluster
        .send(0, ADMIN, "POST", "/_users/_bulk_docs", "{\"docs\":[" + documents + "]}")
        .expectStatus(201);
    String replicated = user.formatted("d", ",\"_rev\":\"1-" + "a".repeat(32) + "\"");
    cluster.send(0, ADMIN, "POST", "/_users?new_edits=false", replicated).expectStatus(403);

    cluster.sendGet(1, createBasicHeader("b", "plaintext-2"), "/").expectStatus(200);
    StringBuilder storedBytes = new StringBuilder();
    LocalCluster.readAllFiles(directory)
        .forEach(
            (file, text) -> storedBytes.append(file.toString().contains("worker") ? text : ""));
    assertThat(storedBytes.indexOf("derived_key")).isNotNegative();
    assertThat(storedBytes.indexOf("plaintext-")).isNegative();
  }

  @Test
  void refusesInvalidUsers() throws Exception {
    for (String members :
        List.of(
            "\"name\":\"other\",\"roles\":[]",
            "\"name\":\"e\"",
            "\"name\":\"e\",\"roles\":[\"_admin\"]",
            "\"name\":\"e\",\"roles\":[1]",
            "\"name\":\"e\",\"roles\":[],\"password\":1",
            "\"name\":\"e\",\"roles\":[],\"password\":\"\"",
            "\"name\":\"e\",\"roles\":[],\"password_sha\":\"ab\",\"salt\":\"c\"")) {
      cluster
          .send(0, ADMIN, "PUT", USER_PATH + "e", "{\"type\":\"user\"," + members + "}")
          .expectStatus(403);
    }
  }

  @Test
  void userChangesItsPasswordButNotItsRoles() throws Exception {
    Map<String, String> basic = cluster.createUser("self", "clinic");
    Map<String, String> cookie = startSession("self");
    cluster.sendGet(0, basic, USER_PATH + "member").expectStatus(403);
    cluster.sendGet(0, basic, USER_PATH + "absent").expectStatus(403);
    ObjectNode user = (ObjectNode) cluster.sendGet(0, cookie, USER_PATH + "self").expectStatus(200);
    assertThat(user.propertyNames()).containsOnly("_id", "_rev", "type", "name", "roles");
    ObjectNode promoted = user.deepCopy();
    promoted.withArray("roles").add("other");
    cluster.send(0, basic, "PUT", USER_PATH + "self", promoted.toString()).expectStatus(403);
    String stale = user.put("derived_key", "0".repeat(64)).toString();
    JsonNode saved = cluster.send(0, basic, "PUT", USER_PATH + "self", stale).expectStatus(201);
    cluster.send(0, basic, "PUT", USER_PATH + "self", stale).expectStatus(409);
    assertStatusOnEveryNode(200, basic, cookie);

    user.put("password", "new").set("_rev", saved.path("rev"));
    cluster.send(0, cookie, "PUT", USER_PATH + "self", user.toString()).expectStatus(201);

    assertStatusOnEveryNode(401, basic, cookie);
    cluster.sendGet(1, createBasicHeader("self", "new"), path).expectStatus(200);
  }

  @Test
  void userUpdateKeepsASpecialMemberThatTheAdminStored() throws Exception {
    Map<String, String> basic = cluster.createUser("migrated", "clinic");
    String userPath = USER_PATH + "migrated";
    ObjectNode stored = (ObjectNode) cluster.sendGet(0, ADMIN, userPath).expectStatus(200);
    cluster
        .send(0, ADMIN, "PUT", userPath, stored.put("_access", "a").toString())
        .expectStatus(201);
    ObjectNode user = (ObjectNode) cluster.sendGet(0, basic, userPath).expectStatus(200);
    String changedAccess = user.deepCopy().put("_access", "b").toString();

    cluster.send(0, basic, "PUT", userPath, changedAccess).expectStatus(403);
    cluster
        .send(0, basic, "PUT", userPath, user.put("password", "new").toString())
        .expectStatus(201);

    assertThat(cluster.sendGet(0, ADMIN, userPath).expectStatus(200).path("_access"))
        .isEqualTo(stored.path("_access"));
  }

  @Test
  void revocationHoldsOnEveryNodeOnceAcknowledged() throws Exception {
    for (String name : List.of("deleted", "purged", "demoted")) {
      Map<String, String> basic = cluster.createUser(name, "clinic");
      Map<String, String> cookie = startSession(name);
      ObjectNode user = (ObjectNode) cluster.sendGet(0, ADMIN, USER_PATH + name).expectStatus(200);
      assertStatusOnEveryNode(200, basic, cookie);

      if (name.equals("purged")) {
        cluster
            .send(0, ADMIN, "POST", "/_users/_purge", "{\"org.couchdb.user:purged\":\"*\"}")
            .expectStatus(201);
      } else {
        user.put("_deleted", name.equals("deleted")).putArray("roles");
        cluster.send(0, ADMIN, "PUT", USER_PATH + name, user.toString()).expectStatus(201);
      }

      assertStatusOnEveryNode(name.equals("demoted") ? 403 : 401, basic, cookie);
      if (!name.equals("demoted")) {
        assertStatusOnEveryNode(200, cluster.createUser(name, "clinic"));
        assertStatusOnEveryNode(401, cookie);
      }
    }
    assertStatusOnEveryNode(200, member);
    putSecurity("{}");
    assertStatusOnEveryNode(403, member);
  }

  @Test
  void openFeedEndsWithoutFurtherChangesAfterRevocation() throws Exception {
    Map<String, String> user = cluster.createUser("subscriber", "clinic");
    cluster.send(0, ADMIN, "PUT", path + "/before", "{}").expectStatus(201);
    try (BufferedReader userFeed = openFeed(user);
        BufferedReader memberFeed = openFeed(member)) {
      assertThat(userFeed.readLine()).contains("before");
      assertThat(memberFeed.readLine()).contains("before");

      cluster
          .send(0, ADMIN, "POST", "/_users/_purge", "{\"org.couchdb.user:subscriber\":\"*\"}")
          .expectStatus(201);
      cluster.send(0, ADMIN, "PUT", path + "/second", "{}").expectStatus(201);
      assertThatThrownBy(userFeed::readLine).isInstanceOf(IOException.class);
      assertThat(memberFeed.readLine()).contains("second");

      putSecurity("{}");
      cluster.send(0, ADMIN, "PUT", path + "/third", "{}").expectStatus(201);
      assertThatThrownBy(memberFeed::readLine).isInstanceOf(IOException.class);
    }
  }

  @Test
  void longPollReturnsNoChangeAfterRevocation() throws Exception {
    var poll =
        cluster.client.sendAsync(
            cluster.createRequest(1, member, "GET", path + "/_changes?feed=longpoll", ""),
            BodyHandlers.ofString());
    cluster.sendGet(1, member, path + "/_changes").expectStatus(200);

    putSecurity("{}");
    cluster.send(0, ADMIN, "PUT", path + "/hidden", "{}").expectStatus(201);

    assertThat(poll.thenApply(response -> response.body()).exceptionally(_ -> "").join())
        .doesNotContain("hidden");
  }

  @Test
  void bodyThatEndsAfterARevocationHasNoEffect() throws Exception {
    cluster.send(0, ADMIN, "PUT", path + "/a", "{}").expectStatus(201);
    Map<Socket, String> bodiesBySocket =
        Map.of(
            sendRequestHead("POST", "/_find"), "{\"selector\":{}}",
            sendRequestHead("POST", ""), "{}",
            sendRequestHead("POST", "/_bulk_docs"), "{\"docs\":[{}]}",
            sendRequestHead("PUT", "/b/attachment"), "{}",
            sendRequestHead("POST", "/_purge"), "{\"a\":\"*\"}",
            sendRequestHead("PUT", "/_security"), SECURITY);

    putSecurity("{}");

    for (Map.Entry<Socket, String> entry : bodiesBySocket.entrySet()) {
      try (Socket socket = entry.getKey()) {
        String chunks =
            "%x\r\n%s\r\n0\r\n\r\n".formatted(entry.getValue().length(), entry.getValue());
        socket.getOutputStream().write(chunks.getBytes(US_ASCII));
        assertThat(readStatusLine(socket)).as(entry.getValue()).contains("403");
      }
    }
    JsonNode rows = cluster.sendGet(0, ADMIN, path + "/_all_docs").expectStatus(200).path("rows");
    assertThat(rows.findValuesAsString("id")).containsExactly("a");
  }

  @Test
  void postWithoutFetchMetadataIsJudgedByItsOrigin() throws Exception {
    String body = "{\"name\":\"member\",\"password\":\"member\"}";
    String ownOrigin = "https://" + NodeConfig.LOOPBACK_HOST + ":" + cluster.getHttpPort(0);
    for (String origin : List.of("http://other.example", "null", ownOrigin + "0")) {
      cluster.send(0, Map.of("Origin", origin), "POST", "/_session", body).expectStatus(403);
    }
    for (Map<String, String> headers :
        List.of(
            Map.of("Origin", ownOrigin),
            Map.of("Origin", ALLOWED_ORIGIN),
            Map.of("Origin", "http://db.example", "X-Forwarded-Host", "db.example:80"))) {
      cluster.send(0, headers, "POST", "/_session", body).expectStatus(200);
    }
  }

  @Test
  void auditLogHasPurgesWithExactUserNamesAndNoDocumentId() throws Exception {
    String user = "{\"type\":\"user\",\"name\":\"müller\",\"roles\":[],\"password\":\"p\"}";
    cluster.send(0, ADMIN, "PUT", USER_PATH + "m%C3%BCller", user).expectStatus(201);
    putSecurity("{\"admins\":{\"names\":[\"müller\"]}}");
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(log, true, US_ASCII));
    try {
      cluster.send(0, ADMIN, "DELETE", "//patient-1?rev=1-a", "").expectStatus(400);
      cluster
          .send(
              0,
              createBasicHeader("müller", "p"),
              "POST",
              path + "/_purge",
              "{\"patient-2\":\"*\"}")
          .expectStatus(201);
    } finally {
      System.setErr(standardError);
    }

    assertThat(log.toString(US_ASCII))
        .doesNotContain("patient-")
        .containsIgnoringCase("{\"operation\":\"purge\",\"user\":\"m\\u00fcller\"");
  }

  @Test
  void logoutVoidsCopiesOfItsCookieAndNoOtherSession() throws Exception {
    for (String name : List.of("member", "admin")) {
      String body =
          "{\"name\":\"%s\",\"password\":\"%s\"}".formatted(name, name.replace("admin", "secret"));
      List<Map<String, String>> cookies = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        cookies.add(createCookieHeader(cluster.send(0, ANONYMOUS, "POST", "/_session", body)));
        assertStatusOnEveryNode(200, cookies.getLast());
      }

      var concurrentLogout =
          cluster.client.sendAsync(
              cluster.createRequest(1, cookies.get(1), "DELETE", "/_session", ""),
              BodyHandlers.ofString());
      cluster.send(0, cookies.get(0), "DELETE", "/_session", "").expectStatus(200);
      new Reply(concurrentLogout.join()).expectStatus(200);

      assertStatusOnEveryNode(401, cookies.get(0), cookies.get(1));
      assertStatusOnEveryNode(200, cookies.get(2));
    }
  }

  @Test
  void slowBodyOfADatabaseAdminIsCutOffForAnotherRevocation() throws Exception {
    int sizeBytes = 8 << 20;
    try (Socket slowSocket = sendRequestHead("PUT", "/_security", "Content-Length: " + sizeBytes)) {
      String body = " ".repeat(sizeBytes - 2) + "{}";
      var revocation =
          cluster.client.sendAsync(
              cluster.createRequest(1, owner, "PUT", path + "/_security", body),
              BodyHandlers.ofString());

      assertThatThrownBy(
              () -> {
                while (!revocation.isDone() || revocation.join().statusCode() == 200) {
                  slowSocket.getOutputStream().write(' ');
                  Thread.sleep(50);
                }
              })
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void sessionAcceptsFormsAndReportsTheCaller() throws Exception {
    Map<String, String> form =
        Map.of("Content-Type", "application/x-www-form-urlencoded; charset=utf-8");
    cluster.send(0, form, "POST", "/_session", "name=member&password=wrong").expectStatus(401);
    cluster.send(0, form, "POST", "/_session", "name=member&password=%").expectStatus(400);
    Reply login = cluster.send(0, form, "POST", "/_session", "name=member&password=m%65mber");

    assertThat(login.findHeader("Set-Cookie"))
        .containsIgnoringCase("; HttpOnly")
        .contains("; Secure");
    assertThat(
            cluster
                .sendGet(1, createCookieHeader(login), "/_session")
                .expectStatus(200)
                .path("userCtx"))
        .hasToString("{\"name\":\"member\",\"roles\":[\"clinic\"]}");
    assertThat(cluster.sendGet(1, ANONYMOUS, "/_session").expectStatus(200).path("userCtx"))
        .hasToString("{\"name\":null,\"roles\":[]}");
    assertThat(cluster.send(1, ANONYMOUS, "DELETE", "/_session", "").findHeader("Set-Cookie"))
        .startsWith("AuthSession=; Max-Age=0");
  }

  @Test
  void onlyConfiguredOriginsMayUseTheApiFromABrowser() throws Exception {
    for (String origin : List.of(ALLOWED_ORIGIN, ALLOWED_ORIGIN + ".other.example")) {
      boolean isAllowed = origin.equals(ALLOWED_ORIGIN);
      Map<String, String> headers =
          new HashMap<>(Map.of("Origin", origin, "Sec-Fetch-Site", "cross-site"));
      Reply preflight = cluster.send(0, headers, "OPTIONS", path + "/a", "");
      Reply refusal = cluster.sendGet(0, headers, path);
      headers.putAll(member);
      Reply post = cluster.send(0, headers, "POST", path, "{}");

      assertThat(List.of(preflight, refusal, post))
          .map(reply -> reply.findHeader("Access-Control-Allow-Origin"))
          .containsOnly(isAllowed ? origin : null);
      preflight.expectStatus(isAllowed ? 200 : 405);
      post.expectStatus(isAllowed ? 201 : 403);
    }
  }

  private void assertRefused(
      Route route, String databasePath, Map<String, String> headers, Integer... expectedStatuses)
      throws Exception {
    String target = fillPattern(route.pattern(), databasePath);
    assertThat(cluster.send(1, headers, route.method().name(), target, "{}").getStatus())
        .as("%s %s with %s", route.method(), target, headers)
        .isIn((Object[]) expectedStatuses);
  }

  @SafeVarargs
  private void assertStatusOnEveryNode(int expectedStatus, Map<String, String>... callers)
      throws Exception {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      for (Map<String, String> headers : callers) {
        cluster.sendGet(nodeId, headers, path + "/_security").expectStatus(expectedStatus);
      }
    }
  }

  private Socket sendRequestHead(String method, String suffix) throws IOException {
    return sendRequestHead(method, suffix, "Transfer-Encoding: chunked");
  }

  /** Returns once node 1 has admitted the owner's request and waits for its body. */
  private Socket sendRequestHead(String method, String suffix, String framingHeader)
      throws IOException {
    Socket socket =
        cluster
            .client
            .sslContext()
            .getSocketFactory()
            .createSocket(InetAddress.getLoopbackAddress(), cluster.getHttpPort(1));
    String head =
        "%s %s HTTP/1.1\r\nAuthorization: %s\r\n"
                .formatted(method, path + suffix, owner.get("Authorization"))
            + "Content-Type: application/json\r\n"
            + framingHeader
            + "\r\nExpect: 100-continue\r\n\r\n";
    socket.getOutputStream().write(head.getBytes(US_ASCII));
    assertThat(readStatusLine(socket)).contains("100");
    return socket;
  }

  private static String readStatusLine(Socket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII)).readLine();
  }

  private void putSecurity(String json) throws Exception {
    cluster.send(0, ADMIN, "PUT", path + "/_security", json).expectStatus(200);
  }

  private Map<String, String> startSession(String name) throws Exception {
    String body = "{\"name\":\"%s\",\"password\":\"%s\"}".formatted(name, name);
    return createCookieHeader(cluster.send(0, ANONYMOUS, "POST", "/_session", body));
  }

  private BufferedReader openFeed(Map<String, String> headers) throws Exception {
    var request = cluster.createRequest(1, headers, "GET", path + "/_changes?feed=continuous", "");
    return new BufferedReader(
        new InputStreamReader(
            cluster.client.send(request, BodyHandlers.ofInputStream()).body(), ISO_8859_1));
  }

  private static Map<String, String> createCookieHeader(Reply login) {
    login.expectStatus(200);
    return Map.of("Cookie", login.findHeader("Set-Cookie").split(";", 2)[0]);
  }

  private static String fillPattern(String pattern, String databasePath) {
    return pattern.replace("/{db}", databasePath).replaceAll("\\{[^}]*}", "x");
  }

  private static String describeRoute(Route route) {
    return route.method() + " " + route.pattern();
  }
}
