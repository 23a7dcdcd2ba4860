package io.purgedb.coordinator.query;

import io.purgedb.model.Revision;
import java.util.List;

/**
 * The matches of a text query.
 *
 * @param totalCount the number of matching documents, whatever the limit
 * @param hits the first matches in {@link io.purgedb.model.DocumentKey} order
 */
public record SearchHits(long totalCount, List<Hit> hits) {
  /** The UTF-8 id and the winning revision of a matching document. */
  public record Hit(byte[] id, Revision revision) {}
}
