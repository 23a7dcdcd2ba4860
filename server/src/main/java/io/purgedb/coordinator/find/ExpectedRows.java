package io.purgedb.coordinator.find;

import io.purgedb.index.search.IdRange;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.shard.Bookmark;
import io.purgedb.shard.IdRanges;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The matches of a sorted query's first scan that its streamed scan has not returned yet. They
 * distinguish a document that moved before the sent rows from one that has only begun to match.
 */
final class ExpectedRows {
  private final Set<DocumentKey> keys;
  private final IdRange range;

  /** The end of the first scan, or null if it exhausted its ranges. */
  private final @Nullable Bookmark end;

  /** Takes ownership of {@code keys}. */
  ExpectedRows(Set<DocumentKey> keys, IdRange range, @Nullable Bookmark end) {
    this.keys = keys;
    this.range = range;
    this.end = end;
  }

  int getKeyCount() {
    return keys.size();
  }

  void removeKey(DocumentKey key) {
    keys.remove(key);
  }

  /**
   * Throws status 503 if {@code key}, an unsent match before the last row, may have matched
   * throughout. That holds for any key once the streamed scan has passed the end of the first.
   *
   * @param streamEnd the last row, or null if the streamed scan exhausted its ranges
   */
  void checkOmission(DocumentKey key, @Nullable Bookmark streamEnd) {
    boolean hasPassedEnd =
        end != null
            && (streamEnd == null
                || IdRanges.isAfterBoundary(range, streamEnd.entry(), end.entry()));
    if (hasPassedEnd || keys.contains(key)) {
      throw DatabaseException.createUnavailable(
          "An update moved a document before the rows already sent. Repeat the query, or lower its `limit`.");
    }
  }
}
