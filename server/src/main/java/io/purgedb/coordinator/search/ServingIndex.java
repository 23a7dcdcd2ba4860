package io.purgedb.coordinator.search;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.IndexReplacements;
import io.purgedb.model.DatabaseException;
import io.purgedb.shard.Bookmark;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Chooses between a text index and its predecessor. A search uses one of them in all shards. */
public final class ServingIndex {
  private ServingIndex() {}

  /**
   * Returns the search of the index that answers for {@code current}. Throws status 503 if only
   * {@code current} covers the search, and it does not serve yet.
   */
  public static CorrectingSearch prepareSearch(
      DatabaseInfo database,
      IndexDefinition current,
      @Nullable Bookmark bookmark,
      Function<IndexDefinition, CorrectingSearch> createSearch) {
    IndexDefinition predecessor = IndexReplacements.findPredecessor(database.indexes(), current);
    if (predecessor == null
        || (bookmark == null
            ? predecessor.role() != IndexDefinition.Role.FORMER
            : predecessor.id() != bookmark.indexId())) {
      return createSearch.apply(current);
    }
    try {
      return createSearch.apply(predecessor);
    } catch (DatabaseException refusal) {
      if (bookmark != null) {
        throw refusal;
      }
      // A search that neither definition covers gets the error of the new one.
      CorrectingSearch _ = createSearch.apply(current);
      throw DatabaseException.createUnavailable(
          "The new definition of the index is being built, and the former one does not cover this search. "
              + refusal.getReason());
    }
  }
}
