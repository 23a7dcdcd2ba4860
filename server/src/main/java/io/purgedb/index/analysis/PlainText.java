package io.purgedb.index.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.DatabaseException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Text as a person types it into a search field. It has no operator, except that a pair of quotes
 * makes a phrase.
 *
 * @param fields the paths to search, or none for all
 * @param needsAllTerms false if one matching term suffices
 * @param isFuzzy whether a term that no document has may match with typing errors
 * @param fuzzyTerms the indexes of the terms that do
 */
public record PlainText(
    String text,
    List<String> fields,
    boolean needsAllTerms,
    boolean isFuzzy,
    Set<Integer> fuzzyTerms) {
  public static final int MAX_LENGTH = 2048;

  private record Term(String text, boolean isQuoted, TermVariants variants) {}

  private static final int MIN_LENGTH_FOR_ONE_EDIT = 5;
  private static final int MIN_LENGTH_FOR_TWO_EDITS = 9;

  /** Fuzzy terms leave the rest of the parser's limit to synonyms, and to a filter. */
  private static final int FUZZY_WORD_BUDGET = QueryParser.MAX_WORD_COUNT * 5 / 8;

  /** A comma separates terms, except in a number. */
  private static final Pattern TERM =
      Pattern.compile(
          "[\"“„]([^\"“”]*+)[\"“”]|(?:[^\\s,;，；、]++|(?<=\\d),(?=\\d))++",
          Pattern.UNICODE_CHARACTER_CLASS);

  private static final Pattern SYNTAX_CHARACTER = Pattern.compile("^.|[\\p{ASCII}&&\\W]");

  public PlainText withFuzzyTerms(Set<Integer> indexes) {
    return new PlainText(text, fields, needsAllTerms, isFuzzy, Set.copyOf(indexes));
  }

  /** Returns the text of each term that can have typing errors, by its ascending index. */
  public Map<Integer, String> listCorrectableTerms(TextAnalyzer analyzer) {
    List<Term> terms = splitTerms(analyzer);
    Map<Integer, String> correctable = new LinkedHashMap<>();
    int budget = FUZZY_WORD_BUDGET / Math.max(1, fields.size()) - countWords(terms);
    for (int index = 0; index < terms.size(); index++) {
      Term term = terms.get(index);
      int cost = term.variants.getWordCount() * (QueryParser.WORDS_PER_FUZZY_TERM - 1);
      if (!term.isQuoted && cost <= budget && countEdits(term.variants) > 0) {
        budget -= cost;
        correctable.put(index, term.text);
      }
    }
    return correctable;
  }

  private static int countWords(List<Term> terms) {
    return terms.stream().mapToInt(term -> term.variants.getWordCount()).sum();
  }

  /** Returns the equivalent in the syntax of {@link QueryParser}, which every node can parse. */
  public String translateToQuery(TextAnalyzer analyzer, Synonyms synonyms) {
    List<Term> terms = splitTerms(analyzer);
    if (terms.isEmpty()) {
      return "NOT *:*";
    }
    if (countWords(terms) * Math.max(1, fields.size()) > QueryParser.MAX_WORD_COUNT) {
      throw DatabaseException.createBadRequest(
          "`text` has more than "
              + QueryParser.MAX_WORD_COUNT
              + " words, counted once for each of `text_fields`.");
    }
    List<String> formatted = formatTerms(terms);
    String operator = needsAllTerms ? " AND " : " OR ";
    List<String> clauses = new ArrayList<>();
    for (int start = 0, end; start < terms.size(); start = end) {
      end = findSynonymEnd(terms, start, synonyms);
      String clause = String.join(operator, formatted.subList(start, end));
      clauses.add(
          end == start + 1
              ? clause
              : "(%s OR %s)"
                  .formatted(clause, restrictToFields(quoteText(joinTerms(terms, start, end)))));
    }
    return String.join(operator, clauses);
  }

  private List<Term> splitTerms(TextAnalyzer analyzer) {
    List<Term> terms = new ArrayList<>();
    // An unpaired surrogate would reach the other nodes as an unescaped '?'.
    for (Matcher matcher = TERM.matcher(new String(text.getBytes(UTF_8), UTF_8));
        matcher.find(); ) {
      boolean isQuoted = matcher.group(1) != null;
      String token = matcher.group(isQuoted ? 1 : 0);
      TermVariants variants =
          new TermVariants(token, analyzer, null, QueryParser.MAX_WORD_COUNT + 1);
      if (variants.getWordCount() > 0) {
        terms.add(new Term(token, isQuoted, variants));
      }
    }
    return terms;
  }

  private List<String> formatTerms(List<Term> terms) {
    List<String> formatted = new ArrayList<>();
    for (Term term : terms) {
      int editCount = fuzzyTerms.contains(formatted.size()) ? countEdits(term.variants) : 0;
      formatted.add(
          restrictToFields(
              term.isQuoted
                  ? quoteText(term.text)
                  : escapeText(term.text) + (editCount > 0 ? "~" + editCount : "")));
    }
    return formatted;
  }

  /**
   * Takes the length of the shortest form. A number or a code is exact, and so is a script without
   * spaces, in which one letter can be a word.
   */
  private static int countEdits(TermVariants variants) {
    int minLength = Integer.MAX_VALUE;
    for (WordForm form : variants.listForms()) {
      List<String> words = variants.listWords(form);
      String letters = String.join("", words);
      int length = letters.codePointCount(0, letters.length());
      if (length > TermMatcher.MAX_FUZZY_CHARACTER_COUNT
          || letters.codePoints().anyMatch(Character::isDigit)
          || words.stream()
              .anyMatch(word -> WordTokenizer.isUnspacedLetter(word.getBytes(UTF_8), 0))) {
        return 0;
      }
      minLength = Math.min(minLength, length);
    }
    return minLength >= MIN_LENGTH_FOR_TWO_EDITS ? 2 : minLength >= MIN_LENGTH_FOR_ONE_EDIT ? 1 : 0;
  }

  /** Returns the end of the longest run of terms from {@code start} that has synonyms. */
  private static int findSynonymEnd(List<Term> terms, int start, Synonyms synonyms) {
    int end = Math.min(terms.size(), start + Synonyms.MAX_WORDS_PER_TERM);
    while (end > start + 1 && synonyms.findSynonyms(joinTerms(terms, start, end)).isEmpty()) {
      end--;
    }
    return end;
  }

  private static String joinTerms(List<Term> terms, int start, int end) {
    return terms.subList(start, end).stream().map(Term::text).collect(Collectors.joining(" "));
  }

  private String restrictToFields(String term) {
    return fields.isEmpty()
        ? term
        : fields.stream()
            .map(field -> escapeText(field) + ":" + term)
            .collect(Collectors.joining(" OR ", "(", ")"));
  }

  /** The escaped first character keeps a word such as NOT from being an operator. */
  private static String escapeText(String text) {
    return SYNTAX_CHARACTER.matcher(text).replaceAll("\\\\$0");
  }

  static String quoteText(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
