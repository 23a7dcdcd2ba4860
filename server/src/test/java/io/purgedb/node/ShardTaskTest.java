package io.purgedb.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.admin.AdminJson;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.ObjectStore;
import io.purgedb.repository.PurgeReport;
import io.purgedb.repository.Repository;
import io.purgedb.repository.task.BackupTask;
import io.purgedb.repository.task.EncodedRules;
import io.purgedb.repository.task.ListPacksTask;
import io.purgedb.repository.task.ShardTask;
import io.purgedb.repository.task.TaskProtocol;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The guards of the tasks that a node runs for a command. */
final class ShardTaskTest extends SingleNodeTestBase {
  private Path directory;
  private Path location;
  private String repositoryId;

  @BeforeEach
  void createRepository(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    location = directory.resolve("repository");
    Repository.create(ObjectStore.open(location.toString()), List.of(directory.resolve("keys")));
    repositoryId = Repository.readId(ObjectStore.open(location.toString()));
    putDocument("/a:first", "{}");
  }

  @Test
  void accessLogNamesTheDocumentsThatANodeBacksUp() throws Exception {
    sendJson("PUT", "/_access_log", "{'enabled':true}", 200);

    JsonNode status = runTask(encodeBackupTask(location, repositoryId));

    assertThat(status.at("/result/changed_count").intValue()).isEqualTo(1);
    JsonNode lines;
    do {
      lines =
          sendJson("POST", "/_access_log/_search", "{'node':0,'id':'a:first'}", 200).path("lines");
    } while (lines.isEmpty());
    assertThat(lines.path(0).stringValue()).contains("\"event\":\"backup\"", "\"user\":\"admin\"");
  }

  @Test
  void nodeWritesOnlyToTheRepositoryOfTheCommand() throws Exception {
    Path unmounted = directory.resolve("unmounted");

    JsonNode missing = runTask(encodeBackupTask(unmounted, repositoryId));
    JsonNode other = runTask(encodeBackupTask(location, UUID.randomUUID().toString()));

    assertThat(missing.at("/failure/message").stringValue())
        .contains("does not reach the repository at " + unmounted);
    assertThat(unmounted).doesNotExist();
    assertThat(other.at("/failure/message").stringValue()).contains("another repository");
    assertThat(location.toFile().list()).containsExactlyInAnyOrder("config", "manifest-0");
  }

  @Test
  void malformedTaskIsRefusedAndFreesItsSlot() throws Exception {
    String listing =
        encodeTask(
            location,
            repositoryId,
            new ListPacksTask(new Manifest.StoredObject("table-1", new byte[32])));
    int slotCount =
        cluster
            .sendGet(0, LocalCluster.ADMIN, "/_shard_tasks?id=" + getDatabase().databaseId())
            .expectStatus(200)
            .path("slot_count")
            .intValue();

    for (int index = 0; index <= slotCount; index++) {
      String body = index == 0 ? listing.replace("table-1", "../keys/table-1") : "{\"task\":[";
      assertThat(runTask(body).at("/failure/status").intValue()).isEqualTo(400);
    }

    assertThat(runTask(listing).at("/result/damage_message").stringValue()).contains("table-1");
  }

  @Test
  void pollOfAnUnknownTaskLetsTheCommandRepeatIt() throws Exception {
    assertThat(runTask("").at("/failure/status").intValue()).isEqualTo(503);
  }

  private JsonNode runTask(String start) throws Exception {
    String path = "/_shard_tasks?node=0&task=" + UUID.randomUUID();
    JsonNode status = cluster.send(0, LocalCluster.ADMIN, "PUT", path, start).expectStatus(200);
    while (!status.hasNonNull("result") && !status.hasNonNull("failure")) {
      status = cluster.send(0, LocalCluster.ADMIN, "PUT", path, "").expectStatus(200);
    }
    return status;
  }

  private BackupProtocol.Header getDatabase() throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
            cluster.sendGet(0, LocalCluster.ADMIN, databasePath + "/_backup").response().uri());
    LocalCluster.ADMIN.forEach(request::header);
    return BackupProtocol.decodeBody(
        BackupProtocol.HEADER,
        cluster.client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray()).body());
  }

  private String encodeBackupTask(Path path, String id) throws Exception {
    BackupProtocol.Header database = getDatabase();
    BackupTask.Settings settings =
        new BackupTask.Settings(
            database.name(),
            database.databaseId(),
            database.hashKey(),
            database.revsLimit(),
            1,
            1,
            true,
            new PurgeReport.Decisions(Set.of(), false, false),
            List.of(),
            Set.of(),
            EncodedRules.encodeRules(List.of()));
    return encodeTask(path, id, new BackupTask(settings, 0, null, null, null));
  }

  private static String encodeTask(Path path, String id, ShardTask<?> task) {
    return AdminJson.MAPPER.writeValueAsString(
        new TaskProtocol.Start(
            new TaskProtocol.RepositoryAddress(path.toString(), id, null), task));
  }
}
