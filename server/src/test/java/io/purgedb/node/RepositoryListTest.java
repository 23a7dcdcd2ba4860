package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The list of repositories that receipts report. */
final class RepositoryListTest {
  private static final String PATH = "/db/_backup/repository";
  private static final String FIRST_ID = "&id=" + new UUID(0, 1);
  private static final String SECOND_ID = "&id=" + new UUID(0, 2);

  private LocalCluster cluster;

  @Test
  void listHasOneBoundedEntryForEachRepositoryId(@TempDir Path directory) throws Exception {
    try (LocalCluster started = new LocalCluster(directory, 1).startNodes()) {
      cluster = started;
      cluster.createDatabase("db");
      sendRequest("PUT", "location=/disk/&time=1", 200);
      sendRequest("PUT", "location=/disk&time=1" + FIRST_ID, 200);
      sendRequest("PUT", "location=/disk&time=2" + SECOND_ID, 200);
      assertThat(listEntries()).containsExactly("/disk 1", "/disk 2");
      sendRequest("DELETE", "location=/disk", 400);
      sendRequest("PUT", "location=/moved&time=3" + SECOND_ID, 200);
      assertThat(listEntries()).containsExactly("/disk 1", "/moved 3");
      sendRequest("DELETE", "location=/moved", 200);
      assertThat(listEntries()).containsExactly("/disk 1");
      sendRequest("DELETE", FIRST_ID, 200);
      assertThat(listEntries()).isEmpty();

      long tomorrow = Instant.now().getEpochSecond() + 86_400;
      sendRequest("PUT", "location=/disk&time=" + tomorrow, 400);
      sendRequest("PUT", "time=1&location=" + "x".repeat(513), 400);
      for (int index = 0; index < 64; index++) {
        sendRequest("PUT", "time=1&location=/disk" + index + FIRST_ID, 200);
      }
      sendRequest("PUT", "time=2&location=/other" + SECOND_ID, 409);
      sendRequest("PUT", "time=2&location=/other" + FIRST_ID, 200);
      assertThat(listEntries()).containsExactly("/disk0 2");
    }
  }

  private void sendRequest(String method, String query, int expectedStatus) throws Exception {
    cluster.send(0, ADMIN, method, PATH + "?" + query, "").expectStatus(expectedStatus);
  }

  private List<String> listEntries() throws Exception {
    return cluster
        .sendGet(0, ADMIN, PATH)
        .expectStatus(200)
        .path("repositories")
        .valueStream()
        .map(
            entry ->
                entry.path("location").asString()
                    + " "
                    + Instant.parse(entry.path("purged_through").asString()).getEpochSecond())
        .toList();
  }
}
