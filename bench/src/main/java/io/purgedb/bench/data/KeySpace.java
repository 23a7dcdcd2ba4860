package io.purgedb.bench.data;

import org.jspecify.annotations.Nullable;

/**
 * The ids that one generator process owns: {@code p<partition>-<body size>-<slot>-<incarnation>}.
 * The slot has nine digits, so id order is slot order. The body size is part of the id because the
 * expected body depends on it.
 */
public final class KeySpace {
  /** The exclusive upper bound of slots. */
  public static final int SLOT_LIMIT = 999_999_999;

  private static final int SLOT_DIGIT_COUNT = 9;
  private static final String ZEROS = "0".repeat(SLOT_DIGIT_COUNT);

  private final int partition;
  private final int meanBodyBytes;
  private final String prefix;

  public KeySpace(int partition, int meanBodyBytes) {
    this.partition = partition;
    this.meanBodyBytes = meanBodyBytes;
    this.prefix = "p" + partition + "-" + meanBodyBytes + "-";
  }

  public int getPartition() {
    return partition;
  }

  public int getMeanBodyBytes() {
    return meanBodyBytes;
  }

  public String formatId(DocumentId id) {
    String slot = Integer.toString(id.slot());
    return prefix + ZEROS.substring(slot.length()) + slot + "-" + id.incarnation();
  }

  /** Returns a key that sorts before every id of {@code slot} and after every id of lower slots. */
  public String formatLowerBound(int slot) {
    return formatId(new DocumentId(slot, 0)).substring(0, prefix.length() + SLOT_DIGIT_COUNT);
  }

  /** Returns null for an id outside this key space. */
  public @Nullable DocumentId parseId(String text) {
    int slotEnd = prefix.length() + SLOT_DIGIT_COUNT;
    if (!text.startsWith(prefix) || text.length() < slotEnd + 2) {
      return null;
    }
    return new DocumentId(
        Integer.parseInt(text, prefix.length(), slotEnd, 10),
        Integer.parseInt(text, slotEnd + 1, text.length(), 10));
  }

  /** Returns a word that occurs in every revision of {@code id} and in no other document. */
  public String formatUniqueTerm(DocumentId id) {
    return "p" + partition + "x" + meanBodyBytes + "x" + id.slot() + "x" + id.incarnation();
  }
}
