package io.purgedb.index.search;

import io.purgedb.index.analysis.ValueFields;
import io.purgedb.index.postings.ValueCursor;
import io.purgedb.model.DocumentKey;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The order of hits: by each of {@code keys}, and then by document key. */
public record SortOrder(List<Key> keys) implements Comparator<SortOrder.Position> {
  public static final int SCORE = -1;
  public static final SortOrder RELEVANCE = new SortOrder(List.of(new Key(SCORE, true)));
  public static final SortOrder DOCUMENT_KEY = new SortOrder(List.of());

  /** {@code field} is {@link #SCORE} or an index in {@link ValueFields}. */
  public record Key(int field, boolean isDescending) {}

  /**
   * What decides the rank of a document.
   *
   * @param values for each key the encoded value, or null if it is the score or missing
   */
  public record Position(double score, byte[] @Nullable [] values, DocumentKey documentKey) {}

  public boolean usesScore() {
    return countScoreKeys() > 0;
  }

  boolean usesValues() {
    return countScoreKeys() < keys.size();
  }

  private int countScoreKeys() {
    int count = 0;
    for (Key key : keys) {
      count += key.field == SCORE ? 1 : 0;
    }
    return count;
  }

  boolean startsWithField() {
    return !keys.isEmpty() && keys.getFirst().field != SCORE;
  }

  /** Of several values of a field, it takes the one that comes first. */
  byte[] @Nullable [] readValues(ValueCursor cursor) {
    byte[] @Nullable [] values = new byte[keys.size()][];
    for (int index = 0; index < values.length; index++) {
      int offset = findEntry(keys.get(index), cursor);
      if (offset >= 0) {
        values[index] =
            Arrays.copyOfRange(
                cursor.bytes,
                offset + ValueFields.HEADER_BYTES,
                ValueFields.getEntryEnd(cursor.bytes, offset));
      }
    }
    return values;
  }

  /** Returns whether the first key, a field, puts the current document after {@code position}. */
  boolean followsPosition(ValueCursor cursor, Position position) {
    byte[] bound = position.values[0];
    int offset = findEntry(keys.getFirst(), cursor);
    if (bound == null || offset < 0) {
      return bound != null;
    }
    int end = ValueFields.getEntryEnd(cursor.bytes, offset);
    int order =
        Arrays.compareUnsigned(
            cursor.bytes, offset + ValueFields.HEADER_BYTES, end, bound, 0, bound.length);
    return keys.getFirst().isDescending ? order < 0 : order > 0;
  }

  /**
   * Returns the offset of the current document's first entry in the order of {@code key}, or -1.
   */
  private static int findEntry(Key key, ValueCursor cursor) {
    byte[] bytes = cursor.bytes;
    int selected = -1;
    for (int offset = cursor.start;
        offset < cursor.end;
        offset = ValueFields.getEntryEnd(bytes, offset)) {
      selected =
          bytes[offset] == key.field && (selected < 0 || key.isDescending) ? offset : selected;
    }
    return selected;
  }

  /** A missing value comes last in both directions. */
  @Override
  public int compare(Position first, Position second) {
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      byte[] firstValue = first.values[index];
      byte[] secondValue = second.values[index];
      if ((firstValue == null) != (secondValue == null)) {
        return firstValue == null ? 1 : -1;
      }
      int order =
          key.field == SCORE
              ? Double.compare(first.score, second.score)
              : Arrays.compareUnsigned(firstValue, secondValue);
      if (order != 0) {
        return key.isDescending ? -order : order;
      }
    }
    return first.documentKey.compareTo(second.documentKey);
  }
}
