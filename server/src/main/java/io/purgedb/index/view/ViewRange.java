package io.purgedb.index.view;

import java.util.Arrays;

/** The positions from {@code lower} up to, not including, {@code upper}. */
public record ViewRange(byte[] lower, byte[] upper) {
  public static final ViewRange ALL = createForPrefix(new byte[0]);

  /**
   * {@code prefix} is a position, or ends between two of its parts, none of which starts with 0xFF.
   */
  public static ViewRange createForPrefix(byte[] prefix) {
    byte[] upper = Arrays.copyOf(prefix, prefix.length + 1);
    upper[prefix.length] = (byte) 0xFF;
    return new ViewRange(prefix, upper);
  }

  /** Returns the part that a scan visits up to the end of the row or group at {@code position}. */
  ViewRange endAfter(byte[] position, boolean isDescending) {
    byte[] end = createForPrefix(position).upper;
    return isDescending
        ? new ViewRange(Arrays.compareUnsigned(position, lower) > 0 ? position : lower, upper)
        : new ViewRange(lower, Arrays.compareUnsigned(end, upper) < 0 ? end : upper);
  }

  /** Returns whether a scan enters this range and {@code other} at the same position. */
  public boolean startsWith(ViewRange other, boolean isDescending) {
    return isDescending ? Arrays.equals(upper, other.upper) : Arrays.equals(lower, other.lower);
  }

  /** Returns the part that a scan visits from the start of {@code part}. */
  public ViewRange resumeAt(ViewRange part, boolean isDescending) {
    return isDescending ? new ViewRange(lower, part.upper) : new ViewRange(part.lower, upper);
  }

  /** Returns the part that a scan visits after the row or group at {@code position}. */
  public ViewRange resumeAfter(byte[] position, boolean isDescending) {
    return isDescending
        ? new ViewRange(lower, position)
        : new ViewRange(createForPrefix(position).upper, upper);
  }
}
