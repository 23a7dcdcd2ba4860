package io.purgedb.bench.data;

import org.jspecify.annotations.Nullable;

/**
 * The ids that one generator process owns: {@code <data set><partition>-<body
 * size>-<slot>-<incarnation>}. The slot has nine digits, so id order is slot order. The initial of
 * the data set and the body size are part of the id because the expected body depends on them. In a
 * partitioned database, a colon precedes the last three digits of the slot.
 */
public final class KeySpace {
  /** The exclusive upper bound of slots. */
  public static final int SLOT_LIMIT = 999_999_999;

  private static final int SLOT_DIGIT_COUNT = 9;
  private static final int UPPER_DIGIT_COUNT = 6;
  private static final int LOWER_SLOT_COUNT = 1000;
  private static final String ZEROS = "0".repeat(SLOT_DIGIT_COUNT);

  private final DataSet dataSet;
  private final int partition;
  private final int meanBodyBytes;
  private final String prefix;
  private final String separator;

  public KeySpace(
      DataSet dataSet, int partition, int meanBodyBytes, boolean isDatabasePartitioned) {
    this.dataSet = dataSet;
    this.separator = isDatabasePartitioned ? ":" : "";
    this.partition = partition;
    this.meanBodyBytes = meanBodyBytes;
    this.prefix = (dataSet == DataSet.PLAIN ? "p" : "c") + partition + "-" + meanBodyBytes + "-";
  }

  public DataSet getDataSet() {
    return dataSet;
  }

  public int getPartition() {
    return partition;
  }

  public int getMeanBodyBytes() {
    return meanBodyBytes;
  }

  public boolean isDatabasePartitioned() {
    return !separator.isEmpty();
  }

  /** Returns the part before the colon of the ids of {@code slot}. */
  public String formatDatabasePartition(int slot) {
    return formatLowerBound(slot).substring(0, prefix.length() + UPPER_DIGIT_COUNT);
  }

  public String formatId(DocumentId id) {
    return formatLowerBound(id.slot()) + "-" + id.incarnation();
  }

  /** Returns a key that sorts before every id of {@code slot} and after every id of lower slots. */
  public String formatLowerBound(int slot) {
    String digits = Integer.toString(slot);
    return new StringBuilder(prefix)
        .append(ZEROS, digits.length(), SLOT_DIGIT_COUNT)
        .append(digits)
        .insert(prefix.length() + UPPER_DIGIT_COUNT, separator)
        .toString();
  }

  /** Returns null for an id outside this key space. */
  public @Nullable DocumentId parseId(String text) {
    int upperEnd = prefix.length() + UPPER_DIGIT_COUNT;
    int slotEnd = prefix.length() + SLOT_DIGIT_COUNT + separator.length();
    if (!text.startsWith(prefix) || text.length() < slotEnd + 2) {
      return null;
    }
    return new DocumentId(
        Integer.parseInt(text, prefix.length(), upperEnd, 10) * LOWER_SLOT_COUNT
            + Integer.parseInt(text, upperEnd + separator.length(), slotEnd, 10),
        Integer.parseInt(text, slotEnd + 1, text.length(), 10));
  }

  /** Returns a word that occurs in every revision of {@code id} and in no other document. */
  public String formatUniqueTerm(DocumentId id) {
    return prefix.replace('-', 'x') + id.slot() + "x" + id.incarnation();
  }
}
