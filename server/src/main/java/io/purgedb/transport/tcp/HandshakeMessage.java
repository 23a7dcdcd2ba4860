package io.purgedb.transport.tcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;
import io.purgedb.model.FeatureLevels;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The first message of each side of a connection. Integers are big-endian.
 *
 * <pre>
 * int32     magic number, "PRGD"
 * int16     the number of further feature levels that the sender supports
 * int16     its lowest feature level, which is also the protocol version
 * int32     node id of the sender
 * int32     lane index
 * int64     hash of the cluster id, or 0 if the sender has no metadata yet
 * byte[16]  random challenge
 * </pre>
 */
record HandshakeMessage(
    int version, int nodeId, int laneIndex, long clusterHash, byte[] challenge) {

  static final int PROOF_BYTES = 32;

  private static final int CHALLENGE_BYTES = 16;
  static final int SIZE_BYTES = 4 * Integer.BYTES + Long.BYTES + CHALLENGE_BYTES;

  private static final int MAGIC_NUMBER = 0x50524744;
  private static final String PROOF_ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  static HandshakeMessage create(TcpTransport transport, int laneIndex) {
    byte[] challenge = new byte[CHALLENGE_BYTES];
    RANDOM.nextBytes(challenge);
    FeatureLevels levels = transport.getClusterFence().getFeatureLevels();
    return new HandshakeMessage(
        ((levels.max() - levels.min()) << Short.SIZE) | levels.min(),
        transport.getNodeId(),
        laneIndex,
        transport.getClusterFence().getClusterHash(),
        challenge);
  }

  static HandshakeMessage read(ByteBuf input) {
    if (input.readInt() != MAGIC_NUMBER) {
      throw new DecoderException("the peer does not use PurgeDB's node protocol");
    }
    HandshakeMessage localMessage =
        new HandshakeMessage(
            input.readInt(),
            input.readInt(),
            input.readInt(),
            input.readLong(),
            new byte[CHALLENGE_BYTES]);
    input.readBytes(localMessage.challenge);
    return localMessage;
  }

  ByteBuf encode() {
    return Unpooled.wrappedBuffer(toBytes());
  }

  /**
   * Throws if a node that sent this handshake message cannot work with the sender of {@code
   * remote}.
   */
  void checkCompatibility(HandshakeMessage remote) {
    if (!getLevels().overlapsRange(remote.getLevels())) {
      throw new DecoderException(
          "the peer's protocol version is " + remote.getLevels() + ", expected " + getLevels());
    }

    checkEqual("lane index", remote.laneIndex, laneIndex);
    if (remote.nodeId == nodeId) {
      throw new DecoderException("the peer has this node's node_id, " + nodeId);
    }
  }

  /**
   * Returns the HMAC-SHA256, keyed by {@code secret}, of the prover's role, this handshake message
   * (the prover's) and the verifier's. The role prevents reflecting one side's proof as the
   * other's.
   */
  byte[] computeProof(String secret, boolean isClient, HandshakeMessage verifier) {
    try {
      Mac mac = Mac.getInstance(PROOF_ALGORITHM);
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), PROOF_ALGORITHM));
      mac.update((byte) (isClient ? 1 : 0));
      mac.update(toBytes());
      return mac.doFinal(verifier.toBytes());
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(PROOF_ALGORITHM + " is unavailable", failure);
    }
  }

  static void checkEqual(String name, int remoteValue, int expectedValue) {
    if (remoteValue != expectedValue) {
      throw new DecoderException(
          "the peer's " + name + " is " + remoteValue + ", expected " + expectedValue);
    }
  }

  FeatureLevels getLevels() {
    int minLevel = version & 0xFFFF;
    return new FeatureLevels(minLevel, minLevel + (version >>> Short.SIZE));
  }

  private byte[] toBytes() {
    return ByteBuffer.allocate(SIZE_BYTES)
        .putInt(MAGIC_NUMBER)
        .putInt(version)
        .putInt(nodeId)
        .putInt(laneIndex)
        .putLong(clusterHash)
        .put(challenge)
        .array();
  }
}
