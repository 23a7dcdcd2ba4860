package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.http.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The access log of node 1, enabled and searched through node 0. */
@Timeout(120)
final class AccessLogTest {
  private static final String ID = "c1:qzrecord";

  private LocalCluster cluster;
  private Path clusterDirectory;
  private Path logDirectory;

  @BeforeEach
  @Timeout(120)
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new LocalCluster(directory, 3).startNodes();
    clusterDirectory = directory;
    logDirectory = cluster.getConfigFile(1).resolveSibling("data/access-log");
    sendJson(0, "PUT", "?q=1&partitioned=true", "", 201);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.waitUntilAvailable(nodeId, "/db");
    }
    sendJson(0, "PUT", "/_design/s", "{'nouveau':{'t':{'fields':['*']}}}", 201);
    sendJson(0, "PUT", "/" + ID, "{'text':'qzasthma','_attachments':{'a':{'data':'YQ=='}}}", 201);
    sendJson(1, "GET", "/" + ID, "", 200);
    sendJson(0, "PUT", "/_access_log", "{'enabled':true}", 200);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void everyAccessToADocumentHasAnEntryWithoutItsIdOrContent() throws Exception {
    List<String> requests = new ArrayList<>();
    for (String prefix : List.of("", "/_partition/c1")) {
      for (String request :
          List.of(
              "GET %s/ID",
              "GET %s/ID?open_revs=all",
              "GET %s/ID/a",
              "PUT %s/ID {}",
              "POST %s {'_id':'ID'}",
              "POST %s/_bulk_docs {'docs':[{'_id':'ID'}]}",
              "POST %s/_bulk_get {'docs':[{'id':'ID'}]}",
              "GET %s/_all_docs",
              "POST %s/_all_docs?include_docs=true {'keys':['ID']}",
              "GET %s/_changes",
              "GET %s/_changes?feed=continuous&timeout=1&include_docs=true",
              "POST %s/_find {'selector':{'text':'qzasthma'},'fields':['text']}",
              "GET %s/_design/s/_nouveau/t?q=qzasthma",
              "GET %s/_design/s/_nouveau/t?q=qzasthma&include_docs=true")) {
        requests.add(request.formatted(prefix));
      }
    }
    requests.add("POST /_purge {'ID':'*'}");

    for (String request : requests) {
      String[] parts = (request.replace("ID", ID).replace('\'', '"') + " ").split(" ", -1);
      Map<String, String> headers = new HashMap<>(ADMIN);
      headers.put("X-End-User", "caller" + requests.indexOf(request));
      assertThat(cluster.send(1, headers, parts[0], "/db" + parts[1], parts[2]).getStatus())
          .as(request)
          .isIn(200, 201, 409);
    }
    cluster.sendGet(1, LocalCluster.createBasicHeader("qzname", "wrong"), "/db").expectStatus(401);

    while (!readFiles().contains("failed_login")) {
      Thread.sleep(20);
    }
    assertThat(readFiles()).doesNotContain("qz");
    assertThat(
            sendJson(0, "POST", "/_access_log/_search", "{'node':1,'id':'" + ID + "'}", 200)
                .path("lines")
                .valueStream()
                .map(
                    line ->
                        Json.parse(line.stringValue().getBytes(StandardCharsets.UTF_8))
                            .required("end_user")
                            .stringValue())
                .map(name -> requests.get(Integer.parseInt(name.replace("caller", ""))))
                .distinct())
        .containsExactlyElementsOf(requests);
    assertThat(
            sendJson(0, "POST", "/_access_log/_search", "{'node':1,'id':'c1:other'}", 200)
                .path("lines"))
        .isEmpty();
  }

  @Test
  void unwritableLogRefusesReadsAndKeepsItsEntries() throws Exception {
    Files.createFile(logDirectory);
    while (cluster.sendGet(1, ADMIN, "/db/" + ID).getStatus() == 200) {
      Thread.sleep(20);
    }
    assertThat(sendJson(1, "GET", "/" + ID, "", 503).toString()).contains("access log");
    sendJson(1, "POST", "/_purge", "{'" + ID + "':'*'}", 201);

    Files.delete(logDirectory);

    cluster.waitUntilAvailable(1, "/db/" + ID);
    assertThat(readFiles()).contains("/{db}/_purge", "\"status\":200");
  }

  private String readFiles() throws IOException {
    return LocalCluster.readAllFiles(clusterDirectory).entrySet().stream()
        .filter(file -> file.getKey().startsWith(logDirectory))
        .map(Map.Entry::getValue)
        .collect(Collectors.joining());
  }

  private JsonNode sendJson(
      int nodeId, String method, String suffix, String body, int expectedStatus) throws Exception {
    return cluster
        .send(nodeId, ADMIN, method, "/db" + suffix, body.replace('\'', '"'))
        .expectStatus(expectedStatus);
  }
}
