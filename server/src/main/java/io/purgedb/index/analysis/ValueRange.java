package io.purgedb.index.analysis;

import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.ValueCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Matches the documents with a value of one of the {@link ValueFields} from {@code lowerBound} up
 * to, not including, {@code upperBound}. The sort prefixes of the bounds decide most comparisons.
 */
public record ValueRange(
    int field, byte[] lowerBound, byte[] upperBound, long lowerPrefix, long upperPrefix)
    implements Query {
  /** Follows every encoded string and number. */
  private static final byte[] MAX_BOUND = {-1, -1};

  public ValueRange(int field, byte[] lowerBound, byte[] upperBound) {
    this(field, lowerBound, upperBound, getSortPrefix(lowerBound), getSortPrefix(upperBound));
  }

  private static long getSortPrefix(byte[] value) {
    return Bytes.getSortPrefix(Arrays.copyOf(value, Bytes.PADDING), 0, value.length);
  }

  /** The bounds are encoded values, or null for no bound. */
  public static ValueRange create(
      int field,
      byte @Nullable [] min,
      boolean includesMin,
      byte @Nullable [] max,
      boolean includesMax) {
    return new ValueRange(
        field,
        min == null ? new byte[0] : Arrays.copyOf(min, min.length + (includesMin ? 0 : 1)),
        max == null ? MAX_BOUND : Arrays.copyOf(max, max.length + (includesMax ? 1 : 0)));
  }

  /** Tests the current document of {@code values}. */
  public boolean matchesDocument(ValueCursor values) {
    byte[] bytes = values.bytes;
    for (int offset = values.start;
        offset < values.end;
        offset = ValueFields.getEntryEnd(bytes, offset)) {
      if (bytes[offset] == field
          && matchesEntry(bytes, offset, ValueFields.getSortPrefix(bytes, offset))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Tests the entry at {@code offset}, whose {@link ValueFields#getSortPrefix} is {@code prefix}.
   */
  public boolean matchesEntry(byte[] bytes, int offset, long prefix) {
    if (bytes[offset] != field
        || Long.compareUnsigned(prefix, lowerPrefix) < 0
        || Long.compareUnsigned(prefix, upperPrefix) > 0) {
      return false;
    }
    int start = offset + ValueFields.HEADER_BYTES;
    int end = ValueFields.getEntryEnd(bytes, offset);
    return (prefix != lowerPrefix
            || Arrays.compareUnsigned(bytes, start, end, lowerBound, 0, lowerBound.length) >= 0)
        && (prefix != upperPrefix
            || Arrays.compareUnsigned(bytes, start, end, upperBound, 0, upperBound.length) < 0);
  }
}
