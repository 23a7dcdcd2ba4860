package io.purgedb.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Splits JSON into strings and single other bytes, and follows its nesting. It validates nothing,
 * and its input may arrive in parts. Every reader of JSON bytes skips strings with this class.
 */
public final class JsonTokenizer {
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private int depth;
  private boolean isInString;

  /** 1 if the previous part ended with the backslash of an escape sequence, and otherwise 0. */
  private int escapedByteCount;

  /**
   * Reads the token at {@code offset}, and returns its end. That is {@code limit} for a string that
   * continues in the next part.
   */
  public int readToken(byte[] json, int offset, int limit) {
    if (isInString) {
      return readStringPart(json, offset + escapedByteCount, limit);
    }
    switch (json[offset]) {
      case '"' -> {
        return readStringPart(json, offset + 1, limit);
      }
      case '{', '[' -> depth++;
      case '}', ']' -> depth--;
      default -> {}
    }
    return offset + 1;
  }

  /** Returns the number of open arrays and objects. */
  public int getDepth() {
    return depth;
  }

  public boolean isInString() {
    return isInString;
  }

  /** Returns the offset after the terminated string whose content continues at {@code offset}. */
  public static int skipString(byte[] json, int offset) {
    return findClosingQuote(json, offset, json.length) + 1;
  }

  /**
   * Returns the offset of the next quote, backslash, control or non-ASCII byte, or an earlier one
   * within the last seven bytes.
   */
  public static int skipPlainAscii(byte[] json, int offset) {
    int index = offset;
    for (; index <= json.length - Long.BYTES; index += Long.BYTES) {
      long word = (long) LONGS.get(json, index);
      long matches = matchDelimiters(word) | ((word | (word - ' ' * LOW_BITS)) & HIGH_BITS);
      if (matches != 0) {
        return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    return index;
  }

  private int readStringPart(byte[] json, int offset, int limit) {
    int quoteOffset = findClosingQuote(json, offset, limit);
    isInString = quoteOffset >= limit;
    escapedByteCount = isInString ? quoteOffset - limit : 0;
    return isInString ? limit : quoteOffset + 1;
  }

  /** Without a quote, returns {@code limit}, plus 1 if the byte at that offset is escaped. */
  private static int findClosingQuote(byte[] json, int offset, int limit) {
    int index = offset;
    while (index < limit && json[index] != '"') {
      index += json[index] == '\\' ? 2 : 1;
      for (; index <= limit - Long.BYTES; index += Long.BYTES) {
        long matches = matchDelimiters((long) LONGS.get(json, index));
        if (matches != 0) {
          index += Long.numberOfTrailingZeros(matches) / Byte.SIZE;
          break;
        }
      }
    }
    return index;
  }

  /**
   * Sets the high bit of each quote and backslash. A borrow affects only later bytes, so the lowest
   * set bit is exact.
   */
  private static long matchDelimiters(long word) {
    long quotes = (word ^ ('"' * LOW_BITS)) - LOW_BITS;
    long backslashes = (word ^ ('\\' * LOW_BITS)) - LOW_BITS;
    return (quotes | backslashes) & ~word & HIGH_BITS;
  }
}
