package io.purgedb.index.analysis;

import io.purgedb.index.postings.ValueCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Matches the documents with a value of one of the {@link ValueFields} from {@code lowerBound} up
 * to, not including, {@code upperBound}.
 */
public record ValueRange(int field, byte[] lowerBound, byte[] upperBound) implements Query {
  /** Follows every encoded string and number. */
  private static final byte[] MAX_BOUND = {-1, -1};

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
      int start = offset + ValueFields.HEADER_BYTES;
      int end = ValueFields.getEntryEnd(bytes, offset);
      if (bytes[offset] == field
          && Arrays.compareUnsigned(bytes, start, end, lowerBound, 0, lowerBound.length) >= 0
          && Arrays.compareUnsigned(bytes, start, end, upperBound, 0, upperBound.length) < 0) {
        return true;
      }
    }
    return false;
  }
}
