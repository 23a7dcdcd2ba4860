package io.purgedb.coordinator.find;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.IndexManager;
import io.purgedb.index.analysis.ElementAnalyzer;
import io.purgedb.index.search.IdRange;
import io.purgedb.selector.Selector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link FindRequest} is answered.
 *
 * @param index null for the id-order index
 * @param ranges disjoint and in scan order; they include the entries of all matches
 * @param selector the request's selector, and the condition that every sort field exists
 * @param warning for the client, or null
 */
public record FindPlan(
    @Nullable IndexDefinition index,
    List<IdRange> ranges,
    Selector selector,
    @Nullable String warning) {
  private static final long KEY_ORDER_FLAG = 1L << 62;

  long getIndexId() {
    return index == null ? IndexManager.ID_INDEX : index.id();
  }

  /**
   * Returns the index id for the bookmarks of {@code index}. That of an index on array elements is
   * marked, because release 0.4.0 issued bookmarks with sort keys for the same definition.
   */
  static long getBookmarkIndexId(@Nullable IndexDefinition index) {
    if (index == null) {
      return IndexManager.ID_INDEX;
    }
    return index.id() ^ (ElementAnalyzer.hasElementPath(index.fields()) ? KEY_ORDER_FLAG : 0);
  }

  /** Returns whether an update can change a document's entry. */
  boolean hasMovingEntries() {
    return index != null && !ElementAnalyzer.hasElementPath(index.fields());
  }

  List<String> getFields() {
    return index == null ? List.of() : index.fields();
  }
}
