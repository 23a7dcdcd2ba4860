package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Iterator;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** No function keeps the roles of a request after they have changed. */
final class FunctionRightsTest extends SingleNodeTestBase {
  @Test
  void aFilteredFeedEndsWhenItsCallerLosesARole() throws Exception {
    Map<String, String> user = cluster.createUser("ann", "staff", "oncology");
    sendJson("PUT", "/_security", "{'members':{'roles':['staff']}}", 200);
    putDocument(
        "/_design/app",
        "{'filters':{'ward':'(doc, req) => req.userCtx.roles.includes(doc.ward)'}}");
    putDocument("/a:earlier", "{'ward':'oncology'}");
    String path = databasePath + "/_changes?feed=continuous&filter=app/ward";
    Iterator<String> lines =
        cluster
            .client
            .send(cluster.createRequest(0, user, "GET", path, ""), BodyHandlers.ofLines())
            .body()
            .filter(line -> !line.isBlank())
            .iterator();
    assertThat(lines.next()).contains("a:earlier");

    String userPath = "/_users/org.couchdb.user:ann";
    ObjectNode account = (ObjectNode) cluster.sendGet(0, ADMIN, userPath).expectStatus(200);
    account.putArray("roles").add("staff");
    cluster.send(0, ADMIN, "PUT", userPath, account.toString()).expectStatus(201);
    putDocument("/a:later", "{'ward':'oncology'}");

    assertThatThrownBy(lines::next).isInstanceOf(UncheckedIOException.class);
  }
}
