package io.purgedb.coordinator.view;

import io.purgedb.index.view.ViewDefinition;
import io.purgedb.index.view.ViewRange;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Partition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A client's query of a view.
 *
 * @param ranges not empty
 * @param reduces null if the query reduces exactly if the view can
 * @param groupLevel see {@link ViewRequest}; {@link #EXACT_GROUPS} groups by whole keys
 */
public record ViewOptions(
    @Nullable Partition partition,
    List<ViewRange> ranges,
    boolean isDescending,
    @Nullable Boolean reduces,
    int groupLevel,
    boolean includesDocuments,
    long skipCount,
    long limit) {
  public static final int EXACT_GROUPS = Integer.MAX_VALUE;

  /** Returns whether the query reduces, or throws status 400 if it does not fit {@code view}. */
  boolean checkView(ViewDefinition view, boolean isDatabasePartitioned) {
    if (isDatabasePartitioned && view.isGlobal() != (partition == null)) {
      throw createError(
          view.isGlobal()
              ? "`partition` parameter is not supported in this design doc"
              : "`partition` parameter is mandatory for queries to this view.");
    }
    boolean isReduced = reduces == null ? !view.reduce().isEmpty() : reduces;
    if (isReduced && view.reduce().isEmpty()) {
      throw createError("Reduce is invalid for map-only views.");
    }
    if (!isReduced && groupLevel > 0) {
      throw createError("Invalid use of grouping on a map view.");
    }
    if (isReduced && includesDocuments) {
      throw createError("`include_docs` is invalid for reduce");
    }
    if (isReduced && ranges.size() > 1 && groupLevel != EXACT_GROUPS) {
      throw createError("Multi-key fetches for reduce views must use `group=true`");
    }
    return isReduced;
  }

  public static DatabaseException createError(String reason) {
    return new DatabaseException(400, "query_parse_error", reason);
  }
}
