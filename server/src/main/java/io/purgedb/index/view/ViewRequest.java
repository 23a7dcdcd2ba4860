package io.purgedb.index.view;

import io.purgedb.model.Partition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first rows or groups of {@code ranges}, one range after the other, in one copy.
 *
 * @param groupLevel the number of elements of an array key that identify a group; 0 for one group
 *     in each range, or {@link #NO_REDUCTION}
 * @param maxBytes the size after which no further row starts
 * @param mayBlockReads whether a legal hold may block the reads of a document in the view
 */
public record ViewRequest(
    long indexId,
    @Nullable Partition partition,
    List<ViewRange> ranges,
    boolean isDescending,
    int groupLevel,
    int maxRowCount,
    int maxBytes,
    boolean mayBlockReads) {
  public static final int NO_REDUCTION = -1;
}
