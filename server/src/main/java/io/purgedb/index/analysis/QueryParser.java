package io.purgedb.index.analysis;

import com.ibm.icu.lang.UCharacter;
import io.purgedb.model.DatabaseException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses this subset of Lucene's query syntax, and refuses the rest:
 *
 * <pre>
 * disjunction = conjunction { [ "OR" ] conjunction }
 * conjunction = clause { "AND" clause | "NOT" clause }
 * clause      = "NOT" clause | "*:*" | [ field ":" ] ( "(" disjunction ")" | range | term ) [ "^" number ]
 * range       = ( "[" | "{" ) bound "TO" bound ( "]" | "}" )
 * term        = phrase [ "*" | "~" [ digits ] ]
 * phrase      = text | '"' { character } '"'
 * </pre>
 *
 * A backslash escapes the next character. The words of a phrase match consecutive words of one
 * value. A negated clause excludes its matches from the whole disjunction, unless its conjunction
 * has only such clauses and is an operand of a written "OR". A term without a word is ignored: the
 * methods return null for it.
 */
final class QueryParser {
  /** The text of a term or phrase without '*' or a proximity, and its offsets without a boost. */
  record TermSpan(String token, int start, int end) {}

  static final int MAX_WORD_COUNT = 256;
  private static final int MAX_SLOP = 1000;
  private static final float MIN_BOOST = 0.001f;
  private static final float MAX_BOOST = 1000;
  private static final Pattern BOOST = Pattern.compile("\\d{1,9}(\\.\\d{1,9})?|\\.\\d{1,9}");
  private static final Pattern SLOP = Pattern.compile("\\d{1,4}");

  private static final int MAX_DEPTH = 32;
  private static final String MATCH_ALL = "*:*";
  private static final String UNSUPPORTED_CHARACTERS = "\"~?[]{}!|";

  /** By itself, each of these is punctuation. */
  private static final String PUNCTUATION = "-+/";

  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(Infinity|\\d+(\\.\\d+)?([eE][+-]?\\d+)?)");

  /** A fuzzy term scans the dictionaries, so it counts as this many words. */
  static final int WORDS_PER_FUZZY_TERM = 16;

  private final TextAnalyzer analyzer;
  private final String text;
  private final List<TermSpan> spans = new ArrayList<>();
  private int position;
  private int wordCount;

  private QueryParser(String text, TextAnalyzer analyzer) {
    this.analyzer = analyzer;
    this.text = text;
  }

  static Query parseQuery(String text, TextAnalyzer analyzer) {
    return new QueryParser(text, analyzer).parseText();
  }

  /** Parses {@code text}, and returns the terms that can have synonyms, in their order. */
  static List<TermSpan> listTerms(String text, TextAnalyzer analyzer) {
    QueryParser parser = new QueryParser(text, analyzer);
    parser.parseText();
    return parser.spans;
  }

  private Query parseText() {
    Query query = parseDisjunction(null, 0);
    if (position < text.length()) {
      throw createError("unmatched ')'");
    }
    if (query == null) {
      throw createError("the query has no letter or digit");
    }
    return query;
  }

  /** Quoted and escaped characters stay, because a value field compares them. */
  static String normalizeSpaces(String text) {
    char[] characters = text.toCharArray();
    boolean isQuoted = false;
    for (int index = 0; index < characters.length; index++) {
      char character = characters[index];
      isQuoted ^= character == '"';
      if (character == '\\') {
        index++;
      } else if (!isQuoted && character >= 0x80 && UCharacter.isUWhiteSpace(character)) {
        characters[index] = ' ';
      }
    }
    return new String(characters);
  }

  private @Nullable Query parseDisjunction(@Nullable String field, int depth) {
    List<Query> alternatives = new ArrayList<>();
    List<Query> exclusions = new ArrayList<>();
    boolean precedesOr = false;
    do {
      boolean followsOr = precedesOr;
      List<Query> clauses = parseConjunction(field, depth);
      precedesOr = acceptKeyword("OR");
      if (!(followsOr || precedesOr) || !clauses.stream().allMatch(Query.Not.class::isInstance)) {
        clauses.stream().filter(Query.Not.class::isInstance).forEach(exclusions::add);
        clauses.removeIf(Query.Not.class::isInstance);
      }
      addClause(alternatives, combineClauses(clauses, Query.And::new));
    } while (precedesOr || (position < text.length() && text.charAt(position) != ')'));
    Query included = combineClauses(alternatives, Query.Or::new);
    if (exclusions.isEmpty()) {
      return included;
    }
    List<Query> clauses = new ArrayList<>();
    if (included instanceof Query.And(List<Query> required)) {
      clauses.addAll(required);
    } else {
      addClause(clauses, included);
    }
    clauses.addAll(exclusions);
    return combineClauses(clauses, Query.And::new);
  }

  private List<Query> parseConjunction(@Nullable String field, int depth) {
    List<Query> clauses = new ArrayList<>();
    do {
      addClause(clauses, parseClause(field, false, depth));
    } while (acceptKeyword("AND") || isAtKeyword("NOT"));
    return clauses;
  }

  private static void addClause(List<Query> clauses, @Nullable Query clause) {
    if (clause != null) {
      clauses.add(clause);
    }
  }

  private @Nullable Query parseClause(@Nullable String field, boolean followsField, int depth) {
    if (depth > MAX_DEPTH) {
      throw createError("the nesting depth exceeds " + MAX_DEPTH);
    }
    if (acceptKeyword("NOT")) {
      Query clause = parseClause(field, followsField, depth + 1);
      return clause == null ? null : new Query.Not(clause);
    }
    if (!followsField && acceptKeyword(MATCH_ALL)) {
      countWords(1);
      return new Query.All();
    }
    if (acceptCharacter('(')) {
      Query group = parseDisjunction(field, depth + 1);
      if (!acceptCharacter(')')) {
        throw createError("expected ')'");
      }
      // The parentheses end the effect of a negation on other clauses.
      return readBoost(group instanceof Query.Not ? new Query.And(List.of(group)) : group);
    }
    if (acceptCharacter('[') || acceptCharacter('{')) {
      return readBoost(parseRange(field));
    }
    int start = position;
    boolean isQuoted = acceptCharacter('"');
    String token = isQuoted ? readQuotedText() : readText();
    if (!isQuoted && acceptCharacter(':')) {
      if (followsField) {
        throw createError("a term has a second ':'; escape it, or quote the value");
      }
      return parseClause(token, true, depth + 1);
    }
    boolean isPrefix = acceptCharacter('*');
    int editCount = !isPrefix && !isQuoted && acceptCharacter('~') ? readEditCount() : 0;
    int slop = !isPrefix && isQuoted && acceptCharacter('~') ? readSlop() : -1;
    if (!endsTerm()) {
      throw createError(
          isPrefix
              ? "'*' is supported only at the end of a term"
              : "expected whitespace or a parenthesis after the closing quote");
    }
    int valueField = field == null ? -1 : analyzer.getValueFields().findField(field);
    if (field != null
        && valueField >= 0
        && (analyzer.getValueFields().isNumber(valueField) || !analyzer.selectsField(field))) {
      if (isPrefix || editCount > 0 || slop >= 0) {
        throw createError("the index has no words of `" + field + "`; use a value or a range");
      }
      byte[] value = encodeValue(valueField, token);
      countWords(1);
      return readBoost(ValueRange.create(valueField, value, true, value, true));
    }
    if (field != null && !analyzer.mayHoldField(field)) {
      throw createError(
          "the index has no field `" + field + "`; see its `fields` and `value_fields`");
    }
    TermVariants variants = new TermVariants(token, analyzer, field, MAX_WORD_COUNT + 1);
    if (variants.getWordCount() == 0) {
      return readBoost(null);
    }
    countWords(variants.getWordCount());
    if (isPrefix) {
      return readBoost(combineClauses(variants.createPrefixClauses(), Query.Or::new));
    }
    if (slop < 0) {
      spans.add(new TermSpan(token, start, position));
    }
    List<Query> clauses = variants.createExactClauses();
    if (editCount > 0) {
      countFuzzyWords(clauses.getFirst().getWords());
    }
    for (Query exact : List.copyOf(clauses)) {
      addFuzzyClauses(exact, editCount, clauses);
      // The exact phrase remains a clause, so that adjacent words score higher.
      if (slop > 0 && exact instanceof Query.Phrase(List<TermQuery> words)) {
        clauses.add(new Query.Phrase(words.stream().map(word -> word.withSlop(slop)).toList()));
      }
    }
    if (!isQuoted) {
      clauses.addAll(variants.createPhoneticClauses());
    }
    return readBoost(combineClauses(clauses, Query.Or::new));
  }

  /** Returns {@code clause}, with the boost that may follow it. */
  private @Nullable Query readBoost(@Nullable Query clause) {
    if (!acceptCharacter('^')) {
      return clause;
    }
    String number = readMatch(BOOST);
    if (number.isEmpty() || !isDelimiter(position)) {
      throw createError("expected a number after '^'");
    }
    Query boosted = clause == null ? null : clause.multiplyScores(Float.parseFloat(number));
    if (boosted != null
        && boosted.listWords().stream()
            .anyMatch(word -> word.boost < MIN_BOOST || word.boost > MAX_BOOST)) {
      throw createError("the product of the boosts of a term must be from 0.001 to 1000");
    }
    return boosted;
  }

  private int readSlop() {
    String number = readMatch(SLOP);
    if (number.isEmpty() || Integer.parseInt(number) > MAX_SLOP || !endsTerm()) {
      throw createError("the '~' after a phrase needs a number from 0 to " + MAX_SLOP);
    }
    return Integer.parseInt(number);
  }

  /** Returns an empty string unless a match of {@code pattern} follows. */
  private String readMatch(Pattern pattern) {
    Matcher matcher = pattern.matcher(text).region(position, text.length());
    String match = matcher.lookingAt() ? matcher.group() : "";
    position += match.length();
    return match;
  }

  private boolean endsTerm() {
    return isDelimiter(position) || text.charAt(position) == '^';
  }

  private int readEditCount() {
    int count = endsTerm() ? TermMatcher.MAX_EDIT_COUNT : text.charAt(position++) - '0';
    if (count < 0 || count > TermMatcher.MAX_EDIT_COUNT || !endsTerm()) {
      throw createError("the number after '~' must be 0, 1 or 2");
    }
    return count;
  }

  private void countFuzzyWords(List<TermQuery> words) {
    countWords(Math.max(1, countSpacedWords(words)) * (WORDS_PER_FUZZY_TERM - 1));
  }

  private static int countSpacedWords(List<TermQuery> words) {
    return (int) words.stream().filter(word -> !word.isUnspacedLetter()).count();
  }

  /** Each smaller distance is a further clause, so that closer words score higher. */
  private void addFuzzyClauses(Query exact, int maxEditCount, List<Query> clauses) {
    if (maxEditCount == 0) {
      return;
    }
    List<TermQuery> words = exact.getWords();
    for (TermQuery word : words) {
      if (word.withMaxEditCount(1).createMatcher().getCharacterCount()
          > TermMatcher.MAX_FUZZY_CHARACTER_COUNT) {
        throw createError(
            "'~' needs words of at most " + TermMatcher.MAX_FUZZY_CHARACTER_COUNT + " characters");
      }
    }

    for (int count = 1; count <= maxEditCount; count++) {
      int editCount = count;
      if (exact instanceof TermQuery word) {
        clauses.add(word.withMaxEditCount(editCount));
      } else if (countSpacedWords(words) > 0 || editCount < words.size()) {
        clauses.add(
            new Query.Phrase(
                words.stream().map(word -> word.withPhraseEditCount(editCount)).toList()));
      }
    }
  }

  /** Parses a range after its opening bracket. */
  private Query parseRange(@Nullable String field) {
    int valueField = field == null ? -1 : analyzer.getValueFields().findField(field);
    if (valueField < 0) {
      throw createError("a range needs a field that is in the `value_fields` of the index");
    }
    boolean includesMin = text.charAt(position - 1) == '[';
    byte[] min = readBound(valueField);
    if (!acceptKeyword("TO")) {
      throw createError("expected TO");
    }
    byte[] max = readBound(valueField);
    skipWhitespace();
    boolean includesMax = acceptCharacter(']');
    if ((!includesMax && !acceptCharacter('}')) || !endsTerm()) {
      throw createError("expected ']' or '}' at the end of the term");
    }
    countWords(1);
    return ValueRange.create(valueField, min, includesMin, max, includesMax);
  }

  /** Returns null for {@code *}. */
  private byte @Nullable [] readBound(int valueField) {
    skipWhitespace();
    if (acceptCharacter('"')) {
      return encodeValue(valueField, readQuotedText());
    }
    int start = position;
    StringBuilder bound = new StringBuilder();
    while (!isDelimiter(position) && "]}".indexOf(text.charAt(position)) < 0) {
      position += text.charAt(position) == '\\' && position + 1 < text.length() ? 1 : 0;
      bound.append(text.charAt(position++));
    }
    if (bound.isEmpty()) {
      throw createError("expected a bound of the range");
    }
    return text.substring(start, position).equals("*")
        ? null
        : encodeValue(valueField, bound.toString());
  }

  private byte[] encodeValue(int valueField, String token) {
    if (!analyzer.getValueFields().isNumber(valueField)) {
      return ValueFields.encodeString(token);
    }
    if (!NUMBER.matcher(token).matches()) {
      throw createError("expected a number");
    }
    return ValueFields.encodeNumber(Double.parseDouble(token));
  }

  private String readText() {
    if (isAtKeyword("AND") || isAtKeyword("OR")) {
      throw createError("expected a term, but found an operator");
    }
    StringBuilder token = new StringBuilder();
    while (!isDelimiter(position) && ":*~^".indexOf(text.charAt(position)) < 0) {
      char character = text.charAt(position);
      if (character == '\\' && position + 1 < text.length()) {
        character = text.charAt(++position);
      } else if (isUnsupportedOperator(character, token.isEmpty())) {
        throw createError("the operator '" + character + "' is not supported");
      }
      token.append(character);
      position++;
    }
    if (token.isEmpty()) {
      throw createError("expected a term");
    }
    return token.toString();
  }

  private boolean isUnsupportedOperator(char character, boolean startsTerm) {
    return UNSUPPORTED_CHARACTERS.indexOf(character) >= 0
        || text.startsWith("&&", position)
        || (startsTerm && "<>=".indexOf(character) >= 0)
        || (startsTerm && PUNCTUATION.indexOf(character) >= 0 && !isDelimiter(position + 1));
  }

  private String readQuotedText() {
    StringBuilder token = new StringBuilder();
    while (!acceptCharacter('"')) {
      acceptCharacter('\\');
      if (position == text.length()) {
        throw createError("expected the closing quote");
      }
      token.append(text.charAt(position++));
    }
    return token.toString();
  }

  private static @Nullable Query combineClauses(
      List<Query> clauses, Function<List<Query>, Query> operator) {
    if (clauses.isEmpty()) {
      return null;
    }
    return clauses.size() == 1 ? clauses.getFirst() : operator.apply(List.copyOf(clauses));
  }

  private void countWords(int count) {
    wordCount += count;
    if (wordCount > MAX_WORD_COUNT) {
      throw createError("the query has more than " + MAX_WORD_COUNT + " words");
    }
  }

  private void skipWhitespace() {
    while (position < text.length() && Character.isWhitespace(text.charAt(position))) {
      position++;
    }
  }

  /** Skips whitespace, and returns whether {@code keyword} follows. */
  private boolean isAtKeyword(String keyword) {
    skipWhitespace();
    return text.startsWith(keyword, position) && isDelimiter(position + keyword.length());
  }

  private boolean acceptKeyword(String keyword) {
    boolean isPresent = isAtKeyword(keyword);
    position += isPresent ? keyword.length() : 0;
    return isPresent;
  }

  private boolean acceptCharacter(char expected) {
    boolean isPresent = position < text.length() && text.charAt(position) == expected;
    position += isPresent ? 1 : 0;
    return isPresent;
  }

  private boolean isDelimiter(int index) {
    return index == text.length()
        || Character.isWhitespace(text.charAt(index))
        || "()".indexOf(text.charAt(index)) >= 0;
  }

  private DatabaseException createError(String reason) {
    return DatabaseException.createBadRequest(
        "Invalid query at offset " + position + ": " + reason);
  }
}
