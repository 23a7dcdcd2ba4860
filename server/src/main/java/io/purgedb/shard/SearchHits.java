package io.purgedb.shard;

import io.purgedb.model.Document;
import io.purgedb.model.Revision;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The matches of a text query.
 *
 * @param totalCount the number of matching documents, whatever the limit
 * @param hits the first matches in {@link io.purgedb.model.DocumentKey} order
 * @param bookmark the position of the last hit, or that of the request if there is no hit
 * @param matcher tests whether a later revision of a hit still matches
 */
public record SearchHits(
    long totalCount, List<Hit> hits, @Nullable Bookmark bookmark, Predicate<Document> matcher) {
  /** The UTF-8 id and the winning revision of a matching document. */
  public record Hit(byte[] id, Revision revision) {}
}
