package io.purgedb.coordinator.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.signers.Ed25519Signer;
import org.bouncycastle.util.Arrays;
import tools.jackson.databind.node.ObjectNode;

/**
 * Signs exported receipts with Ed25519. The signature covers the canonical JSON of every member but
 * itself and the digest key, which a holder removes so that a third party cannot test guessed ids.
 */
public final class ReceiptSigner {
  public static final String ALGORITHM = "Ed25519";
  public static final String SIGNATURE_MEMBER = "signature";
  public static final String DIGEST_KEY_MEMBER = "digest_key";

  private static final int KEY_ID_BYTES = 8;

  /** The X.509 SubjectPublicKeyInfo of an Ed25519 key is this header and the key; see RFC 8410. */
  private static final byte[] PUBLIC_KEY_HEADER =
      HexFormat.of().parseHex("302a300506032b6570032100");

  /** Bouncy Castle signs, because the JDK takes many times as long. */
  private final Ed25519PrivateKeyParameters privateKey;

  private final String publicKey;

  public ReceiptSigner(byte[] privateKeyBytes) {
    privateKey = new Ed25519PrivateKeyParameters(privateKeyBytes);
    publicKey =
        Base64.getEncoder()
            .encodeToString(
                Arrays.concatenate(PUBLIC_KEY_HEADER, privateKey.generatePublicKey().getEncoded()));
  }

  /** Returns the key of a cluster below feature level 7. */
  public static byte[] derivePrivateKey(String clusterSecret) {
    return Hkdf.deriveKey(
        clusterSecret.getBytes(UTF_8),
        "receipt-signing".getBytes(UTF_8),
        Ed25519PrivateKeyParameters.KEY_SIZE);
  }

  /** Returns the start of the SHA-256 of a result of {@link #formatPublicKey}, once decoded. */
  public static String computeKeyId(String publicKey) {
    byte[] encodedKey = Base64.getDecoder().decode(publicKey);
    SHA256Digest digest = new SHA256Digest();
    digest.update(encodedKey, 0, encodedKey.length);
    byte[] hash = new byte[digest.getDigestSize()];
    digest.doFinal(hash, 0);
    return HexFormat.of().formatHex(hash, 0, KEY_ID_BYTES);
  }

  /** Returns the X.509 SubjectPublicKeyInfo in Base64. */
  public String formatPublicKey() {
    return publicKey;
  }

  /** Adds the id of the key and the signature to {@code receipt}. */
  public ObjectNode signReceipt(ObjectNode receipt) {
    byte[] message = serializeSignedMembers(receipt.put("key_id", computeKeyId(publicKey)));
    Ed25519Signer signer = new Ed25519Signer();
    signer.init(true, privateKey);
    signer.update(message, 0, message.length);
    return receipt.put(
        SIGNATURE_MEMBER, Base64.getEncoder().encodeToString(signer.generateSignature()));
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
