package io.purgedb.coordinator.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.analysis.PlainText;
import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.model.Encoding;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.Bookmark;
import io.purgedb.shard.SearchHits;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A search that allows typing errors only in the terms of its {@link PlainText} that match no
 * document. A correct word must not find its opposite, as hypertension would find hypotension. The
 * bookmark names those terms, so all pages have the same query.
 */
public final class CorrectingSearch {
  /** Creates a search of the same index. */
  public interface SearchFactory {
    SearchCoordinator createSearch(SearchOptions options, @Nullable Bookmark bookmark);
  }

  private final SearchFactory factory;
  private final SearchOptions options;

  /** Is null unless the search has plain text that may have typing errors. */
  private final @Nullable PlainText plainText;

  private final Map<Integer, String> correctableTerms;
  private final @Nullable List<Integer> bookmarkedTerms;
  private final SearchCoordinator firstSearch;

  /** Throws status 400 if {@code options} or {@code bookmark} do not fit {@code index}. */
  public CorrectingSearch(
      IndexDefinition index,
      SearchOptions options,
      @Nullable Bookmark bookmark,
      SearchFactory factory) {
    this.factory = factory;
    this.options = options;
    PlainText text = options.plainText();
    plainText = text != null && text.isFuzzy() ? text : null;
    correctableTerms =
        plainText == null ? Map.of() : plainText.listCorrectableTerms(new TextAnalyzer(index));
    if (plainText == null || bookmark == null) {
      bookmarkedTerms = null;
      firstSearch = factory.createSearch(options, bookmark);
    } else {
      ByteBuf buffer = Unpooled.wrappedBuffer(bookmark.entry());
      bookmarkedTerms = readTerms(buffer, correctableTerms.keySet());
      firstSearch =
          factory.createSearch(
              options.withPlainText(plainText.withFuzzyTerms(Set.copyOf(bookmarkedTerms))),
              new Bookmark(bookmark.indexId(), ByteBufUtil.getBytes(buffer)));
    }
  }

  private static List<Integer> readTerms(ByteBuf buffer, Set<Integer> correctable) {
    List<Integer> terms;
    try {
      terms = Encoding.readList(buffer, Encoding::readVarInt);
    } catch (RuntimeException exception) {
      throw Bookmark.createError("it is malformed");
    }
    if (!correctable.containsAll(terms)) {
      throw Bookmark.createError("it belongs to another `text`");
    }
    return terms;
  }

  public CompletableFuture<SearchHits> run() {
    PlainText text = plainText;
    if (text == null) {
      return firstSearch.run();
    }
    return firstSearch
        .run()
        .thenCompose(
            hits -> {
              if (bookmarkedTerms != null || (text.needsAllTerms() && hits.totalCount() > 0)) {
                return completedFuture(
                    addTerms(hits, bookmarkedTerms != null ? bookmarkedTerms : List.of()));
              }
              return findAbsentTerms(text).thenCompose(absent -> correctTerms(text, absent, hits));
            });
  }

  private CompletableFuture<SearchHits> correctTerms(
      PlainText text, List<Integer> absentTerms, SearchHits exactHits) {
    CompletableFuture<SearchHits> hits =
        absentTerms.isEmpty()
            ? completedFuture(exactHits)
            : factory
                .createSearch(
                    options.withPlainText(text.withFuzzyTerms(Set.copyOf(absentTerms))), null)
                .run();
    return hits.thenApply(found -> addTerms(found, absentTerms));
  }

  /** Ordinary searches, so that no other partition, and no blocked document, affects the result. */
  private CompletableFuture<List<Integer>> findAbsentTerms(PlainText text) {
    return Futures.concatenateAll(
        correctableTerms.entrySet().stream()
            .map(
                term ->
                    countMatches(
                            new PlainText(term.getValue(), text.fields(), true, false, Set.of()))
                        .thenApply(
                            count -> count > 0 ? List.<Integer>of() : List.of(term.getKey())))
            .toList());
  }

  private CompletableFuture<Long> countMatches(PlainText term) {
    SearchOptions count =
        new SearchOptions("", term, options.partition(), 0, List.of(), List.of(), 0, List.of());
    return factory.createSearch(count, null).run().thenApply(SearchHits::totalCount);
  }

  private SearchHits addTerms(SearchHits hits, List<Integer> fuzzyTerms) {
    Bookmark bookmark = hits.bookmark();
    if (bookmark != null) {
      ByteBuf buffer = Unpooled.buffer(64);
      Encoding.writeList(buffer, fuzzyTerms, Encoding::writeVarLong);
      bookmark =
          new Bookmark(
              bookmark.indexId(), ByteBufUtil.getBytes(buffer.writeBytes(bookmark.entry())));
    }
    return hits.withFuzzyTerms(bookmark, fuzzyTerms.stream().map(correctableTerms::get).toList());
  }
}
