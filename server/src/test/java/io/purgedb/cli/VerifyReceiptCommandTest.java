package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.coordinator.proof.ReceiptSigner;
import io.purgedb.selector.Selector;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

final class VerifyReceiptCommandTest {
  private final VerifyReceiptCommand command = new VerifyReceiptCommand();
  private final ObjectNode receipt = JsonNodeFactory.instance.objectNode();
  private ReceiptSigner signer;
  @TempDir private Path directory;

  @BeforeEach
  void signReceipt() throws Exception {
    signer = new ReceiptSigner(ReceiptSigner.derivePrivateKey("cluster secret"));
    command.publicKeyFile =
        writeFile("key", "{\"public_key\":\"" + signer.formatPublicKey() + "\"}");
    DigestKey key = DigestKey.deriveForOrder(new byte[16], "order");
    BigInteger firstBatch = key.multiplyIds(BigInteger.ONE, List.of("p1"));
    signer.signReceipt(
        receipt
            .put("id", "order")
            .put("reference", "Az. 3 Ö")
            .put("state", "erased")
            .put("target_count", 2)
            .put("matched_count", 2)
            .put("target_digest", key.digestTargets(key.multiplyIds(firstBatch, List.of("p2"))))
            .put(
                "selector_digest",
                key.digestSelector(Selector.parseExact("{\"a\":1,\"b\":2}".getBytes(UTF_8))))
            .put("digest_key", key.formatHex()));
  }

  @Test
  void acceptsAFormerKeyOnlyWhileItIsListed() throws IOException {
    String keys = "{\"public_key\":\"%s\",\"former_keys\":[%s]}";
    String currentKey = new ReceiptSigner(new byte[32]).formatPublicKey();
    String formerKey = Files.readString(command.publicKeyFile);
    command.receiptFile = writeFile("receipt", receipt.toString());

    command.publicKeyFile = writeFile("key", keys.formatted(currentKey, formerKey));
    assertThat(command.call()).isZero();
    command.publicKeyFile = writeFile("key", keys.formatted(currentKey, ""));
    assertThatThrownBy(command::call).hasMessageContaining("was not signed with the key");
  }

  @Test
  void acceptsOnlyTheTargetsInAnyOrder() throws IOException {
    assertThat(verifyReceipt("\"p2\"\r\np1\r\np1\r\n")).isZero();
    for (String ids : List.of("p1", "p1\np3", "p1\np1", "p1\np2\np3")) {
      assertThatThrownBy(() -> verifyReceipt(ids)).hasMessageContaining("are not the 2 targets");
    }
  }

  @Test
  void refusesARowOfOnlyInvisibleCharacters() throws IOException {
    assertThat(verifyReceipt("p1\n \t\n\"\"\n\uFEFF\np2\n")).isZero();
    for (String id : List.of("\u0001", "\u200B")) {
      assertThatThrownBy(() -> verifyReceipt("p1\n" + id + "\np2")).hasMessageContaining("line 2");
    }
  }

  @Test
  void acceptsOnlyTheSelectorWithAnyMemberOrder() throws IOException {
    command.selectorFile = writeFile("selector", "{ \"b\": 2, \"a\": 1 }\n");
    assertThat(verifyReceipt(null)).isZero();
    writeFile("selector", "{\"a\":1}");
    assertThatThrownBy(() -> verifyReceipt(null)).hasMessageContaining("another selector");
  }

  @Test
  void refusesAnAlteredOrUnfinishedReceipt() throws Exception {
    receipt.put("state", "saved");
    assertThatThrownBy(() -> verifyReceipt(null)).hasMessageContaining("was altered");
    signer.signReceipt(receipt);
    assertThatThrownBy(() -> verifyReceipt(null)).hasMessageContaining("its state is \"saved\"");
  }

  @Test
  void unconfirmedConsumerNeedsAConfirmation() throws IOException {
    receipt.putArray("unconfirmed_consumers").add("warehouse");
    signer.signReceipt(receipt);
    assertThatThrownBy(() -> verifyReceipt(null)).hasMessageContaining("warehouse");
    command.areConsumersReseeded = true;
    assertThat(verifyReceipt(null)).isZero();
  }

  @Test
  void namesTheRepositoriesAndDevicesThatMayHoldTheDocuments() throws IOException {
    receipt.put("erased_at", "2027-01-01T10:00:00.500Z").put("unconfirmed_device_count", 2);
    ArrayNode repositories = receipt.putArray("repositories");
    repositories
        .addObject()
        .put("location", "/stale")
        .put("purged_through", "2027-01-01T10:00:00Z");
    repositories
        .addObject()
        .put("location", "/current")
        .put("purged_through", "2027-01-01T10:00:01Z");
    signer.signReceipt(receipt);
    assertThat(verifyReceipt(null)).isZero();

    command.requiresAllHolders = true;
    assertThatThrownBy(() -> verifyReceipt(null))
        .hasMessageContainingAll("/stale may still hold", "2 registered device(s)")
        .hasMessageNotContaining("/current");
    repositories.remove(0);
    signer.signReceipt(receipt.putNull("unconfirmed_device_count"));
    assertThatThrownBy(() -> verifyReceipt(null)).hasMessageContaining("could not be read");
    signer.signReceipt(receipt.put("unconfirmed_device_count", 0));
    assertThat(verifyReceipt(null)).isZero();
  }

  @Test
  void needsTheDigestKeyOnlyForTheIds() throws IOException {
    receipt.remove("digest_key");
    assertThat(verifyReceipt(null)).isZero();
    assertThatThrownBy(() -> verifyReceipt("p1\np2")).hasMessageContaining("has no digest_key");
  }

  @Test
  void paddedIdIsAnotherIdUnlessOnlyItsStrippedFormIsATarget() throws IOException {
    assertThatThrownBy(() -> verifyReceipt("p1\np1 \np2")).hasMessageContaining("are not the 2");
    DigestKey key = DigestKey.deriveForOrder(new byte[16], "order");
    signer.signReceipt(
        receipt.put(
            "target_digest",
            key.digestTargets(key.multiplyIds(BigInteger.ONE, List.of("p1 ", "p2")))));
    assertThat(verifyReceipt("p1 \np2 \n")).isZero();
  }

  @Test
  void refusesAnOperandWithAnotherMemberOrder() throws IOException {
    String selector = "{\"name\":{\"$eq\":{\"a\":1,\"b\":2}}}";
    DigestKey key = DigestKey.deriveForOrder(new byte[16], "order");
    signer.signReceipt(
        receipt.put(
            "selector_digest", key.digestSelector(Selector.parseExact(selector.getBytes(UTF_8)))));
    command.selectorFile = writeFile("selector", selector);
    assertThat(verifyReceipt(null)).isZero();
    writeFile("selector", "{\"name\":{\"$eq\":{\"b\":2,\"a\":1}}}");
    assertThatThrownBy(() -> verifyReceipt(null)).hasMessageContaining("another selector");
  }

  @Test
  void selectorOfOnePartitionNeedsItsName() throws IOException {
    String selector = "{\"patient\":1}";
    DigestKey key = DigestKey.deriveForOrder(new byte[16], "order");
    signer.signReceipt(
        receipt
            .put(
                "selector_digest",
                key.digestSelector(Selector.parseExact(selector.getBytes(UTF_8))))
            .put("partition_digest", key.digestPartition("own")));
    command.selectorFile = writeFile("selector", selector);

    assertThatThrownBy(() -> verifyReceipt(null)).hasMessageContaining("--partition");
    command.partitionName = "other";
    assertThatThrownBy(() -> verifyReceipt(null)).hasMessageContaining("another partition");
    command.partitionName = "own";
    assertThat(verifyReceipt(null)).isZero();
  }

  @Test
  void unpairedSurrogateDoesNotPassForAQuestionMark() {
    signer.signReceipt(receipt.put("reference", "case ?"));
    assertThat(
            ReceiptSigner.isAuthentic(
                receipt.put("reference", "case \ud800"), signer.formatPublicKey()))
        .isFalse();
  }

  @Test
  void refusesAnUnerasedDiskUntilItsDestructionIsConfirmed() throws IOException {
    receipt.putArray("unerased_disks").addObject().put("node", 2);
    signer.signReceipt(receipt);
    assertThatThrownBy(() -> verifyReceipt(null)).hasMessageContaining("does not cover the disks");
    command.areDisksDestroyed = true;
    assertThat(verifyReceipt(null)).isZero();
  }

  @Test
  void refusesAnOrderWithoutAMatchUnlessItsTargetsWerePurgedEarlier() throws IOException {
    signer.signReceipt(receipt.put("matched_count", 0).put("unknown_count", 0));
    assertThat(verifyReceipt(null)).isZero();
    for (int count : new int[] {0, 2}) {
      signer.signReceipt(receipt.put("target_count", count).put("unknown_count", count));
      assertThatThrownBy(() -> verifyReceipt(null)).hasMessageContaining("matched no document");
    }
    command.allowsNoMatch = true;
    assertThat(verifyReceipt(null)).isZero();
  }

  @Test
  void refusesRowsInsideStrayQuotes() throws IOException {
    command.columnName = "id";
    assertThat(verifyReceipt("id,name\np1,\"Jane\nDoe\"\np2,Roe\n")).isZero();
    assertThatThrownBy(() -> verifyReceipt("id,name\np1,\"Doe\np3,Poe\"\np2,Roe\n"))
        .hasMessageContaining(IdListFile.STRAY_QUOTE_PROBLEM);
  }

  private int verifyReceipt(String ids) throws IOException {
    command.receiptFile = writeFile("receipt", "\uFEFF" + receipt.toPrettyString());
    command.idFile = ids == null ? null : writeFile("ids", ids);
    return command.call();
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
