package io.purgedb.index.view;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;

/**
 * An emitted row, or the reduction of a group of rows.
 *
 * @param rangeIndex the index of its range in the {@link ViewRequest}
 * @param position bytes in the order of the view; see {@link ViewTerms}
 * @param id the UTF-8 document id, which is empty for a group
 * @param key JSON
 * @param value JSON, or the result of {@link #deferValue}
 */
public record ViewRow(int rangeIndex, byte[] position, byte[] id, byte[] key, byte[] value) {
  private static final int OVERHEAD_BYTES = 96;

  /** Returns the order of a scan, in which the partial reductions of one group are equal. */
  public static Comparator<ViewRow> getScanOrder(boolean isDescending) {
    Comparator<byte[]> ascending = Arrays::compareUnsigned;
    return Comparator.comparingInt(ViewRow::rangeIndex)
        .thenComparing(ViewRow::position, isDescending ? ascending.reversed() : ascending);
  }

  public ViewRow withValue(byte[] newValue) {
    return new ViewRow(rangeIndex, position, id, key, newValue);
  }

  /** Replaces the value by a zero byte, with which no JSON starts, and its length. */
  ViewRow deferValue() {
    return withValue(ByteBuffer.allocate(1 + Integer.BYTES).putInt(1, value.length).array());
  }

  public boolean isDeferred() {
    return value.length > 0 && value[0] == 0;
  }

  /** Returns the length of the JSON value, also if that is deferred. */
  public int getValueLength() {
    return isDeferred() ? ByteBuffer.wrap(value).getInt(1) : value.length;
  }

  public int getSizeBytes() {
    return OVERHEAD_BYTES + position.length + id.length + key.length + value.length;
  }
}
