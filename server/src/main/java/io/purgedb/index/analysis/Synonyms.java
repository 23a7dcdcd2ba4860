package io.purgedb.index.analysis;

import io.purgedb.model.DatabaseException;
import java.io.IOException;
import java.io.StringReader;
import java.text.ParseException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.analysis.synonym.SolrSynonymParser;
import org.apache.lucene.util.CharsRef;

/**
 * The synonyms of a text index. The coordinator writes them into the text of a query, so all shards
 * use the same ones, and a new list needs no new index. Immutable.
 */
public final class Synonyms {
  private static final int MAX_TERMS_PER_RULE = 32;
  static final int MAX_WORDS_PER_TERM = 16;

  private final TextAnalyzer analyzer;
  private final Map<List<String>, Set<String>> synonymsByWords = new HashMap<>();

  /** Each of {@code rules} must pass {@link #checkRule}. */
  public Synonyms(List<String> rules, TextAnalyzer analyzer) {
    this.analyzer = analyzer;
    for (String rule : rules) {
      parseRule(
          rule,
          (term, synonym) -> {
            List<String> words = normalizeWords(term);
            if (!words.equals(normalizeWords(synonym))) {
              synonymsByWords.computeIfAbsent(words, _ -> new LinkedHashSet<>()).add(synonym);
            }
          });
    }
  }

  /** Throws status 400 unless {@code rule} is one line in Solr's format, within the limits. */
  public static void checkRule(String rule) {
    if (rule.lines().count() > 1 || rule.split(",|=>", -1).length > MAX_TERMS_PER_RULE) {
      throw DatabaseException.createBadRequest(
          "it must be one line with at most " + MAX_TERMS_PER_RULE + " terms");
    }
    Set<String> terms = new LinkedHashSet<>();
    parseRule(rule, (term, synonym) -> terms.addAll(List.of(term, synonym)));
    if (terms.isEmpty() && !rule.isBlank() && !rule.startsWith("#")) {
      throw DatabaseException.createBadRequest("it relates no two terms");
    }
    for (String term : terms) {
      TermList words = new TermList();
      WordTokenizer.tokenizeWords(
          JsonStrings.encodeContent(term), 0, 0, words, MAX_WORDS_PER_TERM + 1);
      if (words.count == 0 || words.count > MAX_WORDS_PER_TERM) {
        throw DatabaseException.createBadRequest(
            "each term needs from 1 to " + MAX_WORDS_PER_TERM + " words");
      }
    }
  }

  private static void parseRule(String rule, BiConsumer<String, String> addSynonym) {
    try (KeywordAnalyzer wholeTerms = new KeywordAnalyzer()) {
      new SolrSynonymParser(false, true, wholeTerms) {
        @Override
        public void add(CharsRef input, CharsRef output, boolean includeOrig) {
          addSynonym.accept(input.toString(), output.toString());
        }
      }.parse(new StringReader(rule));
    } catch (IOException | ParseException exception) {
      throw DatabaseException.createBadRequest("it is neither `a, b` nor `a => b`");
    }
  }

  private List<String> normalizeWords(String text) {
    return new TermVariants(text, analyzer, null, MAX_WORDS_PER_TERM + 1)
        .listWords(analyzer.forms.defaultForm);
  }

  Set<String> findSynonyms(String text) {
    return synonymsByWords.isEmpty()
        ? Set.of()
        : synonymsByWords.getOrDefault(normalizeWords(text), Set.of());
  }

  /** Returns {@code query} with each term that has synonyms replaced by their disjunction. */
  public String expandQuery(String query) {
    if (synonymsByWords.isEmpty()) {
      return query;
    }
    StringBuilder expanded = new StringBuilder();
    int end = 0;
    for (QueryParser.TermSpan span : QueryParser.listTerms(query, analyzer)) {
      Set<String> synonyms = findSynonyms(span.token());
      if (!synonyms.isEmpty()) {
        expanded.append(query, end, span.start()).append('(');
        expanded.append(query, span.start(), span.end());
        synonyms.forEach(synonym -> expanded.append(" OR ").append(PlainText.quoteText(synonym)));
        expanded.append(')');
        end = span.end();
      }
    }
    return expanded.append(query, end, query.length()).toString();
  }
}
