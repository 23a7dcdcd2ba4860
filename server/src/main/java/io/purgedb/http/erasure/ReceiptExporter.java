package io.purgedb.http.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.erasure.Receipt;
import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.coordinator.proof.ReceiptSigner;
import io.purgedb.runtime.EventLoop;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.NamedParameterSpec;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/** Signs a receipt when it is read, so no key and no signature is stored. Thread-safe. */
public final class ReceiptExporter {
  /** The JDK computes the public key of a given private key only in its key pair generator. */
  private static final class FixedSeed extends SecureRandom {
    private static final long serialVersionUID = 1;
    private final byte[] seed;

    FixedSeed(byte[] seed) {
      this.seed = seed;
    }

    @Override
    public void nextBytes(byte[] bytes) {
      System.arraycopy(seed, 0, bytes, 0, bytes.length);
    }
  }

  private final EventLoop loop;
  private final ReceiptSigner signer;

  /** Signatures are computed on the background threads of {@code loop}. */
  public ReceiptExporter(String clusterSecret, EventLoop loop) {
    this.loop = loop;
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance(ReceiptSigner.ALGORITHM);
      generator.initialize(
          NamedParameterSpec.ED25519, new FixedSeed(ReceiptSigner.deriveSeed(clusterSecret)));
      signer = new ReceiptSigner(generator.generateKeyPair());
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(ReceiptSigner.ALGORITHM + " is unavailable", exception);
    }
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
