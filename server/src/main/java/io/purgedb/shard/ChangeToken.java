package io.purgedb.shard;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.DatabaseException;
import io.purgedb.storage.Sequences;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A reader's position in the change feed of a database: one {@link ShardPosition} for each shard.
 * Not thread-safe.
 *
 * <p>The text is {@code <sum>-<version><fingerprint><shard>...}. The decimal sum of the issuers'
 * counters grows as CouchDB's prefix does, and detects most damage. The fingerprint identifies the
 * database. Every number after the hyphen takes 5 bits per character of the URL-safe Base64
 * alphabet, lowest first, with bit 5 set on all but the last. A shard is {@code copy count * 4 +
 * issuer}, and then each sequence relative to the one before it: the zigzag difference of the
 * counters, shifted left by a bit that says whether a different incarnation follows.
 *
 * <p>Shards are encoded independently, so the text for the next row of a feed costs the encoding of
 * one shard and a copy.
 */
public final class ChangeToken implements FeedToken {
  private static final int VERSION = 1;
  private static final int MAX_COPY_COUNT = 4;
  private static final int MAX_SHARD_LENGTH = 1 + MAX_COPY_COUNT * 14;
  private static final String ALPHABET =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

  private final ShardPosition[] positions;

  /** The offset of each shard in {@link #text}, and then the length of the text. */
  private final int[] offsets;

  private final byte[] scratch = new byte[MAX_SHARD_LENGTH];
  private byte[] text;
  private int scratchLength;
  private long counterSum;

  /** Takes ownership of {@code positions}. */
  public ChangeToken(DatabaseInfo database, ShardPosition[] positions) {
    this.positions = positions;
    this.offsets = new int[positions.length + 1];
    this.text = new byte[MAX_SHARD_LENGTH + 12 * positions.length];
    writeNumber(VERSION);
    writeNumber(computeFingerprint(database));
    System.arraycopy(scratch, 0, text, 0, scratchLength);
    offsets[0] = scratchLength;
    for (int shard = 0; shard < positions.length; shard++) {
      encodeShard(positions[shard]);
      offsets[shard + 1] = offsets[shard] + scratchLength;
      reserveText(offsets[shard + 1]);
      System.arraycopy(scratch, 0, text, offsets[shard], scratchLength);
      counterSum += getCounter(positions[shard].getIssuerSequence());
    }
  }

  public static ChangeToken createInitial(DatabaseInfo database) {
    ShardPosition[] positions = new ShardPosition[database.getShardCount()];
    Arrays.fill(positions, ShardPosition.INITIAL);
    return new ChangeToken(database, positions);
  }

  /**
   * Parses {@code text}, or throws a {@link DatabaseException} with status 400. {@code 0} and a
   * token of another database, such as a deleted one of the same name, yield the initial position.
   */
  public static ChangeToken parse(DatabaseInfo database, String text) {
    if (text.equals("0")) {
      return createInitial(database);
    }
    int separatorIndex = text.indexOf('-');
    NumberReader reader = new NumberReader(text, separatorIndex + 1);
    if (separatorIndex <= 0 || reader.readNumber() != VERSION) {
      throw createFormatError();
    }
    if (reader.readNumber() != computeFingerprint(database)) {
      return createInitial(database);
    }
    ShardPosition[] positions = new ShardPosition[database.getShardCount()];
    for (int shard = 0; shard < positions.length; shard++) {
      positions[shard] = readShard(reader);
    }
    ChangeToken token = new ChangeToken(database, positions);
    if (!Arrays.equals(token.format(), text.getBytes(StandardCharsets.UTF_8))) {
      throw createFormatError();
    }
    return token;
  }

  @Override
  public int getFirstShard() {
    return 0;
  }

  @Override
  public ShardPosition getPosition(int shard) {
    return positions[shard];
  }

  @Override
  public ShardPosition[] copyPositions() {
    return positions.clone();
  }

  @Override
  public long getCounterSum() {
    return counterSum;
  }

  @Override
  public void setPosition(int shard, ShardPosition position) {
    counterSum +=
        getCounter(position.getIssuerSequence()) - getCounter(positions[shard].getIssuerSequence());
    positions[shard] = position;
    encodeShard(position);
    int end = offsets[shard + 1];
    int growth = offsets[shard] + scratchLength - end;
    if (growth != 0) {
      int length = offsets[positions.length];
      reserveText(length + growth);
      System.arraycopy(text, end, text, end + growth, length - end);
      for (int index = shard + 1; index < offsets.length; index++) {
        offsets[index] += growth;
      }
    }
    System.arraycopy(scratch, 0, text, offsets[shard], scratchLength);
  }

  @Override
  public byte[] format() {
    byte[] prefix = (counterSum + "-").getBytes(StandardCharsets.US_ASCII);
    int length = offsets[positions.length];
    byte[] bytes = Arrays.copyOf(prefix, prefix.length + length);
    System.arraycopy(text, 0, bytes, prefix.length, length);
    return bytes;
  }

  /** Returns {@code sequence} without its incarnation. */
  static long getCounter(long sequence) {
    return sequence - Sequences.getBase(Sequences.getIncarnation(sequence));
  }

  private void reserveText(int length) {
    if (length > text.length) {
      text = Arrays.copyOf(text, 2 * length);
    }
  }

  private void encodeShard(ShardPosition position) {
    scratchLength = 0;
    writeNumber((long) position.sequences().length * MAX_COPY_COUNT + position.issuer());
    long previous = 0;
    for (long sequence : position.sequences()) {
      long difference = getCounter(sequence) - getCounter(previous);
      int incarnation = Sequences.getIncarnation(sequence);
      boolean hasIncarnation = incarnation != Sequences.getIncarnation(previous);
      writeNumber((((difference << 1) ^ (difference >> 63)) << 1) | (hasIncarnation ? 1 : 0));
      if (hasIncarnation) {
        writeNumber(incarnation);
      }
      previous = sequence;
    }
  }

  private void writeNumber(long number) {
    long rest = number;
    for (; rest >= 32; rest >>>= 5) {
      scratch[scratchLength++] = (byte) ALPHABET.charAt(32 | (int) (rest & 31));
    }
    scratch[scratchLength++] = (byte) ALPHABET.charAt((int) rest);
  }

  private static ShardPosition readShard(NumberReader reader) {
    long header = reader.readNumber();
    long copyCount = header / MAX_COPY_COUNT;
    int issuer = (int) (header % MAX_COPY_COUNT);
    if (header == 0) {
      return ShardPosition.INITIAL;
    }
    if (copyCount > MAX_COPY_COUNT || issuer >= copyCount) {
      throw createFormatError();
    }
    long[] sequences = new long[(int) copyCount];
    long counter = 0;
    int incarnation = 0;
    for (int index = 0; index < sequences.length; index++) {
      long number = reader.readNumber();
      counter += (number >>> 2) ^ -((number >>> 1) & 1);
      incarnation = (number & 1) == 0 ? incarnation : (int) reader.readNumber();
      sequences[index] = Sequences.getBase(incarnation) + counter;
      if (sequences[index] < 0) {
        throw createFormatError();
      }
    }
    return new ShardPosition(issuer, sequences);
  }

  /** Returns 30 bits. The hashed bytes start with 0xFF, so they are no document's UTF-8 id. */
  private static long computeFingerprint(DatabaseInfo database) {
    byte[] instance = FeedToken.identifyHistory(database, null).getBytes(StandardCharsets.UTF_8);
    byte[] input =
        ByteBuffer.allocate(9 + instance.length)
            .put((byte) 0xFF)
            .putLong(database.id())
            .put(instance)
            .array();
    return database.computeKey(input).low() >>> 34;
  }

  static DatabaseException createFormatError() {
    return DatabaseException.createBadRequest("Malformed sequence supplied in 'since' parameter.");
  }

  private static final class NumberReader {
    private final String text;
    private int offset;

    NumberReader(String text, int offset) {
      this.text = text;
      this.offset = offset;
    }

    long readNumber() {
      long number = 0;
      for (int shift = 0; shift < 60 && offset < text.length(); shift += 5) {
        int digit = ALPHABET.indexOf(text.charAt(offset++));
        if (digit < 0) {
          break;
        }
        number |= (digit & 31L) << shift;
        if (digit < 32) {
          return number;
        }
      }
      throw createFormatError();
    }
  }
}
