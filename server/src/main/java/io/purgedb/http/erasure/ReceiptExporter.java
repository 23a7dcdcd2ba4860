package io.purgedb.http.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.RepositoryProperties;
import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.coordinator.proof.ReceiptKeys;
import io.purgedb.coordinator.proof.ReceiptSigner;
import io.purgedb.erasure.Receipt;
import io.purgedb.http.device.DeviceRegistry;
import io.purgedb.model.Partition;
import io.purgedb.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import tools.jackson.databind.node.ObjectNode;

/** Signs a receipt when it is read, so no signature is stored. Thread-safe. */
public final class ReceiptExporter {
  private final DeviceRegistry devices;
  private final EventLoop loop;
  private final ReceiptKeys keys;

  /** Signatures are computed on the background threads of {@code loop}. */
  public ReceiptExporter(DeviceRegistry devices, ReceiptKeys keys, EventLoop loop) {
    this.devices = devices;
    this.loop = loop;
    this.keys = keys;
  }

  CompletableFuture<ObjectNode> exportReceipt(DatabaseInfo database, Receipt receipt) {
    ObjectNode json = AdminJson.MAPPER.valueToTree(receipt);
    json.put("database", database.getPublicName())
        .put(
            ReceiptSigner.DIGEST_KEY_MEMBER,
            DigestKey.deriveForOrder(database.hashKey(), receipt.id()).formatHex());
    List<RepositoryProperties.Repository> repositories =
        RepositoryProperties.listRepositories(database);
    if (!repositories.isEmpty()) {
      json.set("repositories", AdminJson.MAPPER.valueToTree(repositories));
    }
    return addDeviceCount(json, database, receipt)
        .thenCompose(_ -> keys.readKeys())
        .thenComposeAsync(current -> loop.offload(() -> current.signer().signReceipt(json)), loop);
  }

  /** The count is null while it cannot be read, because the receipt needs fewer shards. */
  private CompletableFuture<ObjectNode> addDeviceCount(
      ObjectNode json, DatabaseInfo database, Receipt receipt) {
    if (!database.isPartitioned() || receipt.savedAt() == null) {
      return completedFuture(json);
    }
    return countUnconfirmedDevices(database, receipt)
        .handle((count, _) -> json.put("unconfirmed_device_count", count));
  }

  /** Needs a partitioned {@code database}. No device has confirmed an order that is not saved. */
  CompletableFuture<Long> countUnconfirmedDevices(DatabaseInfo database, Receipt receipt) {
    DigestKey key = DigestKey.deriveForOrder(database.hashKey(), receipt.id());
    String expectedDigest = receipt.partitionDigest();
    Predicate<Partition> isAffected =
        partition ->
            expectedDigest == null || expectedDigest.equals(key.digestPartition(partition.name()));
    return devices.countUnconfirmed(database, receipt, isAffected);
  }
}
