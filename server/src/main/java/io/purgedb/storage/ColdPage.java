package io.purgedb.storage;

import java.util.List;

/**
 * The result of {@link ShardStore#readColdEntries}.
 *
 * @param entries in sequence order
 * @param throughSequence every cold entry after the requested sequence and at or below this one is
 *     in {@code entries}; {@link #END} if the copy has no later one when the read completes
 */
public record ColdPage(List<ColdEntry> entries, long throughSequence) {
  public static final long END = Long.MAX_VALUE;
  public static final ColdPage EMPTY = new ColdPage(List.of(), END);

  public boolean isLast() {
    return throughSequence == END;
  }
}
