package io.purgedb.shard;

import io.purgedb.index.analysis.Highlighter;
import io.purgedb.model.Document;
import io.purgedb.model.Revision;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One page of the matches of a text query.
 *
 * @param totalCount the number of matching documents, whatever the limit
 * @param isCountExact false if {@code totalCount} is a lower bound
 * @param bookmark the position of the last hit, or that of the request if there is no hit
 * @param valueCounts for each counted field, its most frequent values
 * @param rangeCounts for each field with ranges, the count of each label
 * @param isFormerIndex whether an index answered that the design document no longer defines
 * @param fuzzyTerms the typed terms that were searched with typing errors
 */
public record SearchHits(
    long totalCount,
    boolean isCountExact,
    List<Hit> hits,
    @Nullable Bookmark bookmark,
    Map<String, Map<String, Long>> valueCounts,
    Map<String, Map<String, Long>> rangeCounts,
    HitCursor cursor,
    Highlighter highlighter,
    boolean isFormerIndex,
    List<String> fuzzyTerms) {
  public SearchHits withFuzzyTerms(@Nullable Bookmark newBookmark, List<String> terms) {
    return new SearchHits(
        totalCount,
        isCountExact,
        hits,
        newBookmark,
        valueCounts,
        rangeCounts,
        cursor,
        highlighter,
        isFormerIndex,
        terms);
  }

  /**
   * The UTF-8 id and the winning revision of a matching document.
   *
   * @param sortValues for each sort key a {@link Score}, a {@code Double}, a {@code String}, or
   *     null if the document has no value
   */
  public record Hit(byte[] id, Revision revision, List<@Nullable Object> sortValues) {}

  /** Passes the hits of one page together with their documents. It may ask for a document twice. */
  public interface HitCursor {
    Stream<byte[]> streamRemainingIds();

    boolean isExhausted();

    /**
     * Passes the hits that still match to {@code consumer} in their order, until it returns false.
     * It passes none before it has seen the document of each hit.
     *
     * @param documents those of a prefix of {@link #streamRemainingIds}
     * @param needsChunks whether {@code consumer} reads the attachments of each document
     */
    CompletableFuture<Void> consumeBatch(
        List<Document> documents, boolean needsChunks, BiPredicate<Hit, Document> consumer);
  }

  /** A score with the precision that decides the rank. */
  public record Score(double value) {}
}
