package io.purgedb.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Mutation;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.Revision;
import io.purgedb.model.Routing;
import io.purgedb.shard.StateScan;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** The receipts in a backup of release 0.3.0. */
class EarlierReceiptTest extends BackupTestBase {
  private static final String ORDER_ID = "01a31c5e0f2b0001c09a5e33b8f0";
  private static final String RECEIPT_PATH = "_erasures/" + ORDER_ID;

  @Test
  void orderThatWasSavedDuringTheBackupFails() throws Exception {
    restoreReceipt(/* savedAfterSeconds= */ 1);

    assertThat(sendRequest("GET", RECEIPT_PATH, null, 200).path("state").asString())
        .isNotEqualTo("erased");
    waitForReceipt(RECEIPT_PATH, "failed");
  }

  @Test
  void receiptCountsTheDevicesOfItsShardsAfterAReshard() throws Exception {
    sendRequest("DELETE", "?erase_registry=true", null, 200);
    sendRequest("PUT", "?q=2&partitioned=true", null, 201);
    restoreReceipt(/* savedAfterSeconds= */ -1);
    List<String> partitions = List.of("a", "b", "c", "d", "e", "f");
    for (String partition : partitions) {
      sendRequest("POST", "_partition/" + partition + "/_devices/tablet/check", Map.of(), 201);
    }

    node.runCommand(0, "reshard", name, "--q=16");

    assertThat(waitForReceipt(RECEIPT_PATH, "erased").path("unconfirmed_device_count").intValue())
        .isEqualTo(partitions.size());
  }

  /** Restores a file of format 3 with one erased order, which has targets in both shards. */
  private void restoreReceipt(int savedAfterSeconds) throws Exception {
    byte[] headerBytes = sendBytes("GET", database.getPath("_backup"), new byte[0]);
    BackupProtocol.Header header = BackupProtocol.decodeBody(BackupProtocol.HEADER, headerBytes);
    Instant savedAt = header.time().plusSeconds(savedAfterSeconds);
    String body =
        """
        {"id":"%s","reference":"case","kind":"ids","state":"erased","created_at":"%2$s",\
        "saved_at":"%2$s","erased_at":"%2$s","target_count":2,"matched_count":2,"purged_count":2,\
        "shards":[0,1],"owed":[],"unerased_disks":[],"error":null}"""
            .formatted(ORDER_ID, savedAt);
    byte[] id = HiddenIds.createId(RegistryRecords.RECEIPT_PREFIX + ORDER_ID);
    Content content = new Content(false, body.getBytes(UTF_8), new byte[0]);
    Document receipt =
        new Mutation.AddLeaf(id, List.of(new Revision(1, 0, 1)), 0, content, 1)
            .applyTo(Document.createAbsent(Routing.computeKey(header.hashKey(), 2, id)));

    ByteArrayOutputStream file = new ByteArrayOutputStream();
    CRC32C checksum = new CRC32C();
    file.writeBytes(ByteBuffer.allocate(12).put("PurgeDB\n".getBytes(UTF_8)).putInt(3).array());
    writeFrame(file, checksum, 'B', headerBytes);
    writeFrame(
        file, checksum, 'S', BackupProtocol.encodeBody(StateScan.DOCUMENTS, List.of(receipt)));
    writeFrame(file, checksum, 'E', new byte[0]);
    Files.write(Path.of(backup), file.toByteArray());
    node.runCommand(0, "restore", backup, "--replace");
  }

  private static void writeFrame(
      ByteArrayOutputStream file, CRC32C checksum, char type, byte[] payload) {
    byte[] frame =
        ByteBuffer.allocate(5 + payload.length)
            .put((byte) type)
            .putInt(payload.length)
            .put(payload)
            .array();
    checksum.update(frame);
    file.writeBytes(frame);
    file.writeBytes(ByteBuffer.allocate(4).putInt((int) checksum.getValue()).array());
  }
}
