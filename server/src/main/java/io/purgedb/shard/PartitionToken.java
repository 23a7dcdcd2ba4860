package io.purgedb.shard;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Partition;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A reader's position in the change feed of one partition. Not thread-safe.
 *
 * <p>The sequences of a shard count the changes of all its partitions, so the text is encrypted:
 * {@code 0-p} and, in URL-safe Base64, the AES key wrap (RFC 3394) of a nonce, the issuer and three
 * sequences. Because of the nonce, two tokens do not reveal whether the shard changed between them.
 */
public final class PartitionToken implements FeedToken {
  private static final String PREFIX = "0-p";
  private static final int SEQUENCE_COUNT = 3;
  private static final int PLAINTEXT_BYTES = (1 + SEQUENCE_COUNT) * Long.BYTES;
  private static final Pattern TEXT_PATTERN = Pattern.compile(PREFIX + "[\\w-]{54}");
  private static final AtomicLong NONCES = new AtomicLong();
  private static final ThreadLocal<Cipher> CIPHERS =
      ThreadLocal.withInitial(PartitionToken::createCipher);

  private final int shard;
  private final DocumentKey key;
  private ShardPosition position;
  private byte @Nullable [] text;

  public PartitionToken(DatabaseInfo database, Partition partition, ShardPosition position) {
    this.shard = ShardQuery.getShardOf(database, partition).nextSetBit(0);
    this.position = position;
    byte[] input =
        ("/"
                + database.id()
                + "/"
                + FeedToken.identifyHistory(database, partition)
                + "/"
                + partition.name())
            .getBytes(UTF_8);
    // No id starts with this byte, so no stored key equals the result.
    input[0] = (byte) 0xFE;
    this.key = DocumentKey.compute(database.hashKey(), input);
  }

  /** Returns whether {@code text} starts as the token of some partition does. */
  public static boolean hasPrefix(String text) {
    return text.startsWith(PREFIX);
  }

  /**
   * Parses {@code text}, or throws status 400. {@code 0} and a token of another partition or
   * database, such as one from before a restore, yield the initial position.
   */
  public static PartitionToken parse(DatabaseInfo database, Partition partition, String text) {
    PartitionToken token = new PartitionToken(database, partition, ShardPosition.INITIAL);
    if (TEXT_PATTERN.matcher(text).matches()) {
      token.decryptPosition(text);
    } else if (!text.equals("0")) {
      throw ChangeToken.createFormatError();
    }
    return token;
  }

  @Override
  public int getFirstShard() {
    return shard;
  }

  @Override
  public ShardPosition[] copyPositions() {
    return new ShardPosition[] {position};
  }

  @Override
  public ShardPosition getPosition(int shardIndex) {
    return position;
  }

  @Override
  public void setPosition(int shardIndex, ShardPosition newPosition) {
    position = newPosition;
    text = null;
  }

  @Override
  public void skipToPosition(int shardIndex, ShardPosition newPosition) {
    position = newPosition;
  }

  @Override
  public long getCounterSum() {
    return ChangeToken.getCounter(position.getIssuerSequence());
  }

  @Override
  public byte[] format() {
    if (text == null) {
      ByteBuffer plaintext = ByteBuffer.allocate(PLAINTEXT_BYTES);
      plaintext.putLong(NONCES.incrementAndGet() << Byte.SIZE | position.issuer());
      for (int copyIndex = 0; copyIndex < SEQUENCE_COUNT; copyIndex++) {
        plaintext.putLong(position.getSequence(copyIndex));
      }
      try {
        byte[] ciphertext = applyCipher(Cipher.ENCRYPT_MODE, plaintext.array());
        text =
            (PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(ciphertext))
                .getBytes(US_ASCII);
      } catch (GeneralSecurityException exception) {
        throw new IllegalStateException("AES key wrap failed", exception);
      }
    }
    return text;
  }

  private void decryptPosition(String encoded) {
    ByteBuffer plaintext;
    try {
      plaintext =
          ByteBuffer.wrap(
              applyCipher(
                  Cipher.DECRYPT_MODE,
                  Base64.getUrlDecoder().decode(encoded.substring(PREFIX.length()))));
    } catch (GeneralSecurityException otherKey) {
      return;
    }
    int issuer = (byte) plaintext.getLong();
    long[] sequences = new long[SEQUENCE_COUNT];
    plaintext.asLongBuffer().get(sequences);
    position = new ShardPosition(issuer, sequences);
    text = encoded.getBytes(US_ASCII);
  }

  private byte[] applyCipher(int mode, byte[] input) throws GeneralSecurityException {
    byte[] keyBytes =
        ByteBuffer.allocate(2 * Long.BYTES).putLong(key.high()).putLong(key.low()).array();
    Cipher cipher = CIPHERS.get();
    cipher.init(mode, new SecretKeySpec(keyBytes, "AES"));
    return cipher.doFinal(input);
  }

  private static Cipher createCipher() {
    try {
      return Cipher.getInstance("AES/KW/NoPadding");
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("AES/KW/NoPadding is unavailable", exception);
    }
  }
}
