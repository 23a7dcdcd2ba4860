package io.purgedb.http.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.erasure.Receipt;
import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.coordinator.proof.ReceiptSigner;
import io.purgedb.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/** Signs a receipt when it is read, so no key and no signature is stored. Thread-safe. */
public final class ReceiptExporter {
  private final EventLoop loop;
  private final ReceiptSigner signer;

  /** Signatures are computed on the background threads of {@code loop}. */
  public ReceiptExporter(String clusterSecret, EventLoop loop) {
    this.loop = loop;
    signer = new ReceiptSigner(clusterSecret);
  }

  String formatPublicKey() {
    return signer.formatPublicKey();
  }

  CompletableFuture<ObjectNode> exportReceipt(DatabaseInfo database, Receipt receipt) {
    ObjectNode json = AdminJson.MAPPER.valueToTree(receipt);
    json.put("database", database.name())
        .put(
            ReceiptSigner.DIGEST_KEY_MEMBER,
            DigestKey.deriveForOrder(database.hashKey(), receipt.id()).formatHex());
    return completedFuture(json)
        .thenComposeAsync(_ -> loop.offload(() -> signer.signReceipt(json)), loop);
  }
}
