package io.purgedb.coordinator.search;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.analysis.PlainText;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.Synonyms;
import io.purgedb.index.analysis.TextAnalyzer;
import java.util.List;

/** Composes the query that the shards parse from the client's query, plain text and synonyms. */
final class QueryTexts {
  /** An entry ends with the metadata that has its definition. */
  private static final LoadingCache<IndexDefinition, Synonyms> SYNONYMS =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .build(index -> new Synonyms(getRules(index), new TextAnalyzer(index)));

  private QueryTexts() {}

  static String composeQuery(SearchOptions options, IndexDefinition index, TextAnalyzer analyzer) {
    Synonyms synonyms =
        getRules(index).isEmpty() ? new Synonyms(List.of(), analyzer) : SYNONYMS.get(index);
    PlainText plainText = options.plainText();
    if (plainText == null) {
      return synonyms.expandQuery(options.text());
    }
    String translated = plainText.translateToQuery(analyzer, synonyms);
    if (options.text().isEmpty()) {
      return synonyms.expandQuery(translated);
    }
    // An unmatched parenthesis must not join the two.
    Query _ = Query.parse(options.text(), analyzer);
    return synonyms.expandQuery("(%s ) AND (%s)".formatted(options.text(), translated));
  }

  private static List<String> getRules(IndexDefinition index) {
    return index.textOptions().language().synonyms();
  }
}
