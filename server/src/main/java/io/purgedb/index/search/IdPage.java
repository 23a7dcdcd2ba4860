package io.purgedb.index.search;

import io.purgedb.model.DocumentKey;
import java.util.List;

/**
 * The first ids of an {@link IdRange} in one copy. Deleted and purged documents are absent.
 *
 * @param totalRowCount the number of ids in the range's scope
 * @param offset the number of those ids that precede the range in scan order
 * @param rangeRowCount the number of ids in the range, whatever the limit
 */
public record IdPage(long totalRowCount, long offset, long rangeRowCount, List<Row> rows) {
  /** A UTF-8 document id and its key. */
  public record Row(byte[] id, DocumentKey key) {}
}
