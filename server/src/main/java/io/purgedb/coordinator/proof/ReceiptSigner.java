package io.purgedb.coordinator.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/**
 * Signs exported receipts with Ed25519. The signature covers the canonical JSON of every member but
 * itself and the digest key, which a holder removes so that a third party cannot test guessed ids.
 */
public record ReceiptSigner(KeyPair keys) {
  public static final String ALGORITHM = "Ed25519";
  public static final String SIGNATURE_MEMBER = "signature";
  public static final String DIGEST_KEY_MEMBER = "digest_key";

  /** Returns the 32 bytes of the private key of the cluster that has {@code clusterSecret}. */
  public static byte[] deriveSeed(String clusterSecret) {
    return Hkdf.deriveKey(clusterSecret.getBytes(UTF_8), "receipt-signing".getBytes(UTF_8), 32);
  }

  /** Returns the X.509 SubjectPublicKeyInfo in Base64. */
  public String formatPublicKey() {
    return Base64.getEncoder().encodeToString(keys.getPublic().getEncoded());
  }

  /** Adds the signature to {@code receipt}. It takes about a millisecond. */
  public ObjectNode signReceipt(ObjectNode receipt) throws GeneralSecurityException {
    Signature signature = Signature.getInstance(ALGORITHM);
    signature.initSign(keys.getPrivate());
    signature.update(serializeSignedMembers(receipt));
    return receipt.put(SIGNATURE_MEMBER, Base64.getEncoder().encodeToString(signature.sign()));
  }

  /** Returns false also if {@code publicKey} or the signature is malformed. */
  public static boolean isAuthentic(ObjectNode receipt, String publicKey) {
    Base64.Decoder decoder = Base64.getDecoder();
    try {
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initVerify(
          KeyFactory.getInstance(ALGORITHM)
              .generatePublic(new X509EncodedKeySpec(decoder.decode(publicKey))));
      signature.update(serializeSignedMembers(receipt));
      return signature.verify(decoder.decode(receipt.path(SIGNATURE_MEMBER).asString("")));
    } catch (GeneralSecurityException | IllegalArgumentException _) {
      return false;
    }
  }

  private static byte[] serializeSignedMembers(ObjectNode receipt) {
    return CanonicalJson.formatValue(
            receipt.deepCopy().without(List.of(SIGNATURE_MEMBER, DIGEST_KEY_MEMBER)))
        .getBytes(UTF_8);
  }
}
