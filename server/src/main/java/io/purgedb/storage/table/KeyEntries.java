package io.purgedb.storage.table;

import io.purgedb.model.DocumentKey;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/**
 * The entries of a {@link KeyTable} by ordinal. All fields of a free entry are 0, and a chunk
 * without entries takes no memory.
 *
 * <pre>
 * 16 bytes  key
 *  8 bytes  digest
 *  8 bytes  location: 42 bits of position code, 14 of record size, 8 of flags
 *  4 bytes  sequence code
 * </pre>
 *
 * <p>The codes come from a {@link PrefixDictionary}. If a value does not fit, the location has
 * {@link #OVERFLOW_SIZE}, and an {@link Overflow} holds the position, size and sequence.
 */
final class KeyEntries {
  private record Overflow(long position, int sizeBytes, long sequence) {}

  private static final int CHUNK_BITS = 8;
  private static final int CHUNK_MASK = (1 << CHUNK_BITS) - 1;
  private static final int KEY_HIGH = 0;
  private static final int KEY_LOW = 8;
  private static final int DIGEST = 16;
  private static final int LOCATION = 24;
  private static final int SEQUENCE = 32;
  private static final int ENTRY_BYTES = 36;
  private static final int FLAG_BITS = 8;
  private static final int SIZE_BITS = 14;
  private static final int POSITION_SHIFT = FLAG_BITS + SIZE_BITS;
  private static final int OVERFLOW_SIZE = (1 << SIZE_BITS) - 1;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  /** Shared by all chunks without entries, and never written. */
  private static final byte[] EMPTY_CHUNK = new byte[ENTRY_BYTES << CHUNK_BITS];

  private final PrefixDictionary positions =
      new PrefixDictionary(Long.SIZE - POSITION_SHIFT - PrefixDictionary.INDEX_BITS);
  private final PrefixDictionary sequences =
      new PrefixDictionary(Integer.SIZE - PrefixDictionary.INDEX_BITS);
  private final OrdinalMap<Overflow> overflows = new OrdinalMap<>();
  private byte[][] chunks = {};
  private short[] chunkEntryCounts = {};

  /** Makes the ordinals below {@code ordinalCount} accessible. */
  void ensureCapacity(int ordinalCount) {
    int oldLength = chunks.length;
    int minLength = Math.ceilDiv(ordinalCount, 1 << CHUNK_BITS);
    if (minLength > oldLength) {
      chunks = Arrays.copyOf(chunks, Math.max(minLength, 2 * oldLength));
      chunkEntryCounts = Arrays.copyOf(chunkEntryCounts, chunks.length);
      Arrays.fill(chunks, oldLength, chunks.length, EMPTY_CHUNK);
    }
  }

  boolean isFree(int ordinal) {
    return getWord(ordinal, LOCATION) == 0;
  }

  /** Returns the first ordinal after {@code ordinal} that may be free. */
  int findNextCandidate(int ordinal) {
    boolean isChunkFull = chunkEntryCounts[ordinal >>> CHUNK_BITS] > CHUNK_MASK;
    return (isChunkFull ? ordinal | CHUNK_MASK : ordinal) + 1;
  }

  long getKeyHigh(int ordinal) {
    return getWord(ordinal, KEY_HIGH);
  }

  long getKeyLow(int ordinal) {
    return getWord(ordinal, KEY_LOW);
  }

  long getDigest(int ordinal) {
    return getWord(ordinal, DIGEST);
  }

  int getFlags(int ordinal) {
    return Byte.toUnsignedInt((byte) getWord(ordinal, LOCATION));
  }

  int getSizeBytes(int ordinal) {
    int sizeField = getSizeField(ordinal);
    return sizeField == OVERFLOW_SIZE ? getOverflow(ordinal).sizeBytes : sizeField;
  }

  long getPosition(int ordinal) {
    return getSizeField(ordinal) == OVERFLOW_SIZE
        ? getOverflow(ordinal).position
        : positions.decodeValue(getPositionCode(ordinal));
  }

  long getSequence(int ordinal) {
    return getSizeField(ordinal) == OVERFLOW_SIZE
        ? getOverflow(ordinal).sequence
        : sequences.decodeValue(getSequenceCode(ordinal));
  }

  /** {@link #setRecord} must follow. */
  void setState(int ordinal, DocumentKey key, long digest) {
    int chunkIndex = ordinal >>> CHUNK_BITS;
    if (isFree(ordinal) && chunkEntryCounts[chunkIndex]++ == 0) {
      chunks[chunkIndex] = new byte[EMPTY_CHUNK.length];
    }
    setWord(ordinal, KEY_HIGH, key.high());
    setWord(ordinal, KEY_LOW, key.low());
    setWord(ordinal, DIGEST, digest);
  }

  void setRecord(int ordinal, long sequence, int flags, long position, int sizeBytes) {
    Objects.checkIndex(flags, 1 << FLAG_BITS);
    releaseCodes(ordinal);
    long location = OVERFLOW_SIZE << FLAG_BITS;
    int sequenceCode = 0;
    if (sizeBytes >= OVERFLOW_SIZE || positions.isFull() || sequences.isFull()) {
      overflows.setValue(ordinal, new Overflow(position, sizeBytes, sequence));
    } else {
      location = (positions.acquireCode(position) << POSITION_SHIFT) | (sizeBytes << FLAG_BITS);
      sequenceCode = (int) sequences.acquireCode(sequence);
    }
    setWord(ordinal, LOCATION, location | flags);
    INT_VIEW.set(chunks[ordinal >>> CHUNK_BITS], getOffset(ordinal) + SEQUENCE, sequenceCode);
  }

  /** Frees {@code ordinal}, which has an entry. */
  void removeEntry(int ordinal) {
    releaseCodes(ordinal);
    int chunkIndex = ordinal >>> CHUNK_BITS;
    Arrays.fill(chunks[chunkIndex], getOffset(ordinal), getOffset(ordinal) + ENTRY_BYTES, (byte) 0);
    if (--chunkEntryCounts[chunkIndex] == 0) {
      chunks[chunkIndex] = EMPTY_CHUNK;
    }
  }

  private void releaseCodes(int ordinal) {
    if (getSizeField(ordinal) == OVERFLOW_SIZE) {
      overflows.setValue(ordinal, null);
    } else {
      positions.releaseCode(getPositionCode(ordinal));
      sequences.releaseCode(getSequenceCode(ordinal));
    }
  }

  private Overflow getOverflow(int ordinal) {
    return Objects.requireNonNull(overflows.findValue(ordinal));
  }

  private int getSizeField(int ordinal) {
    return (int) (getWord(ordinal, LOCATION) >>> FLAG_BITS) & OVERFLOW_SIZE;
  }

  private long getPositionCode(int ordinal) {
    return getWord(ordinal, LOCATION) >>> POSITION_SHIFT;
  }

  private long getSequenceCode(int ordinal) {
    return Integer.toUnsignedLong(
        (int) INT_VIEW.get(chunks[ordinal >>> CHUNK_BITS], getOffset(ordinal) + SEQUENCE));
  }

  private long getWord(int ordinal, int field) {
    return (long) LONG_VIEW.get(chunks[ordinal >>> CHUNK_BITS], getOffset(ordinal) + field);
  }

  private void setWord(int ordinal, int field, long value) {
    LONG_VIEW.set(chunks[ordinal >>> CHUNK_BITS], getOffset(ordinal) + field, value);
  }

  private static int getOffset(int ordinal) {
    return (ordinal & CHUNK_MASK) * ENTRY_BYTES;
  }
}
