package io.purgedb.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.Lineage;
import io.purgedb.model.Revision;
import io.purgedb.model.Routing;
import io.purgedb.model.Timelines;
import io.purgedb.model.Verdict;
import io.purgedb.shard.StateScan;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Orders by id, and the restore of a backup of format 2 or 3, which only its header dates. */
class UnnumberedBackupTest extends BackupTestBase {
  private static final long LEGACY_TIMELINE = 1;
  private static final String ORDER_ID = "0123456789abcdef0123456789ab";

  private BackupProtocol.Header header;
  private int formatVersion = 2;

  @BeforeEach
  void readHeader() throws Exception {
    sendRequest("GET", "", null, 200);
    header =
        BackupProtocol.decodeBody(
            BackupProtocol.HEADER, sendBytes("GET", database.getPath("_backup"), new byte[0]));
  }

  @Test
  void orderThatWasSavedDuringTheBackupFails() throws Exception {
    restoreReceipt(/* savedAfterSeconds= */ 1);

    assertThat(sendRequest("GET", "_erasures/" + ORDER_ID, null, 200).path("state").asString())
        .isNotEqualTo("erased");
    waitForReceipt("_erasures/" + ORDER_ID, "failed");
  }

  @Test
  void receiptCountsTheDevicesOfItsShardsAfterAReshard() throws Exception {
    sendRequest("DELETE", "?erase_registry=true", null, 200);
    sendRequest("PUT", "?q=2&partitioned=true", null, 201);
    readHeader();
    restoreReceipt(/* savedAfterSeconds= */ -1);
    List<String> partitions = List.of("a", "b", "c", "d", "e", "f");
    for (String partition : partitions) {
      sendRequest("POST", "_partition/" + partition + "/_devices/tablet/check", Map.of(), 201);
    }

    node.runCommand(0, "reshard", name, "--q=16");

    assertThat(
            waitForReceipt("_erasures/" + ORDER_ID, "erased")
                .path("unconfirmed_device_count")
                .intValue())
        .isEqualTo(partitions.size());
  }

  @Test
  void orderAppliesToABackupOfTheSameSecond() throws IOException {
    JsonNode receipt = eraseId("visit");
    writeBackup(
        backup, Instant.parse(receipt.path("created_at").asString()), createRecreatedStates());

    assertThat(node.runCommand(1, "restore", backup, "--replace")).contains("\nvisit\n");
    restoreBackup(404, "--drop-unresolved");
  }

  @Test
  void runningOrderOfTheFirstReleaseAppliesToAnEarlierBackup() throws IOException {
    String registry = backup + ".registry";
    writeBackup(backup, header.time().minusSeconds(1), createRecreatedStates());
    writeBackup(registry, header.time(), createRunningOrder());

    restoreBackup(404, "--registry", registry);
  }

  @Test
  void runningOrderThatTheBackupHoldsSparesItsRecreatedDocument() throws IOException {
    List<Document> states = new ArrayList<>(createRecreatedStates());
    states.addAll(createRunningOrder());
    writeBackup(backup, header.time(), states);

    restoreBackup(200);
    waitForReceipt("_erasures/" + ORDER_ID, "erased");
    restoreBackup(200);
  }

  private void restoreBackup(int expectedStatus, String... options) {
    List<String> arguments = new ArrayList<>(List.of("restore", backup, "--replace"));
    arguments.addAll(List.of(options));
    node.runCommand(0, arguments.toArray(String[]::new));
    sendRequest("GET", "visit", null, expectedStatus);
    sendRequest("GET", "spared", null, 200);
  }

  private List<Document> createRecreatedStates() {
    return Stream.of("visit", "spared")
        .map(id -> id.getBytes(UTF_8))
        .map(
            id ->
                createState(new Edit.PurgeAll(id), new Edit.Update(id, null, createContent("{}"))))
        .toList();
  }

  /** Returns the records that release 0.1.0 stores at the time of {@link #header}. */
  private List<Document> createRunningOrder() {
    String receipt =
        """
        {"id":"%s","reference":"case 18","state":"running","created_at":"%s","target_count":1,
         "matched_count":1,"purged_count":0,"shards":[0,1],"owed":[]}"""
            .formatted(ORDER_ID, header.time());
    String order =
        "{\"receipt\":%s,\"targets\":[{\"id\":\"visit\",\"epoch\":0}],\"since\":\"0\"}"
            .formatted(receipt);
    return List.of(
        createRecord("erasure/open/" + ORDER_ID + "/order", order),
        createRecord("erasure/receipt/" + ORDER_ID, receipt));
  }

  /** Restores a backup with one erased order, which has targets in both shards. */
  private void restoreReceipt(int savedAfterSeconds) throws IOException {
    String receipt =
        """
        {"id":"%s","reference":"case 18","kind":"ids","state":"erased","created_at":"%2$s",
         "saved_at":"%2$s","erased_at":"%2$s","target_count":2,"matched_count":2,"purged_count":2,
         "shards":[0,1],"owed":[],"unerased_disks":[]}"""
            .formatted(ORDER_ID, header.time().plusSeconds(savedAfterSeconds));
    // The last format whose writer read the receipts after the documents.
    formatVersion = 3;
    writeBackup(
        backup, header.time(), List.of(createRecord("erasure/receipt/" + ORDER_ID, receipt)));
    node.runCommand(0, "restore", backup, "--replace");
  }

  private Document createRecord(String recordName, String body) {
    return createState(
        new Edit.Replicate(
            HiddenIds.createId(recordName), List.of(new Revision(1, 0, 1)), createContent(body)));
  }

  private Document createState(Edit... edits) {
    Document state =
        Document.createAbsent(
            Routing.computeKey(header.hashKey(), header.shardCount(), edits[0].id()));
    for (Edit edit : edits) {
      state = ((Verdict.Admitted) EditRules.evaluate(state, edit, 1)).mutation().applyTo(state);
    }
    List<Leaf> leaves = new ArrayList<>(state.leaves());
    leaves.replaceAll(UnnumberedBackupTest::convertToLegacyLeaf);

    return Timelines.toLegacyState(state.withLeaves(leaves));
  }

  private static Leaf convertToLegacyLeaf(Leaf leaf) {
    Lineage own = leaf.lineage();
    Lineage legacy = new Lineage(LEGACY_TIMELINE, own.fork(), own.samples(), own.legacyFields(), 0);
    return new Leaf(
        leaf.revision(),
        leaf.epoch(),
        leaf.version(),
        leaf.recentHashes(),
        leaf.archive(),
        leaf.content(),
        0,
        legacy,
        List.of(),
        leaf.fallbackStemVersion());
  }

  private static Content createContent(String body) {
    return new Content(false, body.getBytes(UTF_8), new byte[0]);
  }

  private void writeBackup(String path, Instant time, List<Document> states) throws IOException {
    BackupProtocol.Header fileHeader =
        new BackupProtocol.Header(
            header.databaseId(), name, time, header.hashKey(), header.shardCount(), 1000, Map.of());
    CRC32C checksum = new CRC32C();
    try (DataOutputStream output = new DataOutputStream(Files.newOutputStream(Path.of(path)))) {
      output.writeBytes("PurgeDB\n");
      output.writeInt(formatVersion);
      for (byte[] frame :
          List.of(
              encodeFrame('B', BackupProtocol.encodeBody(BackupProtocol.HEADER, fileHeader)),
              encodeFrame('S', BackupProtocol.encodeBody(StateScan.DOCUMENTS, states)),
              encodeFrame('E', new byte[0]))) {
        checksum.update(frame);
        output.write(frame);
        output.writeInt((int) checksum.getValue());
      }
    }
  }

  private static byte[] encodeFrame(char type, byte[] payload) {
    return ByteBuffer.allocate(1 + Integer.BYTES + payload.length)
        .put((byte) type)
        .putInt(payload.length)
        .put(payload)
        .array();
  }
}
