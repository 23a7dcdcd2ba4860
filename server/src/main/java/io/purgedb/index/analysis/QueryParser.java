package io.purgedb.index.analysis;

import io.purgedb.model.DatabaseException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses this subset of Lucene's query syntax, and refuses the rest:
 *
 * <pre>
 * disjunction = conjunction { [ "OR" ] conjunction }
 * conjunction = clause { "AND" clause | "NOT" clause }
 * clause      = "NOT" clause | "*:*" | [ field ":" ] ( "(" disjunction ")" | range | term )
 * range       = ( "[" | "{" ) bound "TO" bound ( "]" | "}" )
 * term        = phrase [ "*" | "~" [ "0" | "1" | "2" ] ]
 * phrase      = text | '"' { character } '"'
 * </pre>
 *
 * A backslash escapes the next character. The words of a phrase match consecutive words of one
 * value.
 */
final class QueryParser {
  private static final int MAX_WORD_COUNT = 256;
  private static final int MAX_DEPTH = 32;
  private static final String MATCH_ALL = "*:*";
  private static final String UNSUPPORTED_CHARACTERS = "\"~^?[]{}!&|/";

  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(Infinity|\\d+(\\.\\d+)?([eE][+-]?\\d+)?)");

  /** A fuzzy term scans the dictionaries, so it counts as this many words. */
  private static final int WORDS_PER_FUZZY_TERM = 16;

  private final TextAnalyzer analyzer;
  private final String text;
  private final TermList terms = new TermList();
  private int position;
  private int wordCount;

  private QueryParser(String text, TextAnalyzer analyzer) {
    this.analyzer = analyzer;
    this.text = text;
  }

  static Query parseQuery(String text, TextAnalyzer analyzer) {
    QueryParser parser = new QueryParser(text, analyzer);
    Query query = parser.parseDisjunction(null, 0);
    if (parser.position < text.length()) {
      throw parser.createError("unmatched ')'");
    }
    return query;
  }

  private Query parseDisjunction(@Nullable String field, int depth) {
    List<Query> clauses = new ArrayList<>();
    do {
      clauses.add(parseConjunction(field, depth));
    } while (acceptKeyword("OR") || (position < text.length() && text.charAt(position) != ')'));
    return combineClauses(clauses, Query.Or::new);
  }

  private Query parseConjunction(@Nullable String field, int depth) {
    List<Query> clauses = new ArrayList<>();
    do {
      clauses.add(parseClause(field, false, depth));
    } while (acceptKeyword("AND") || isAtKeyword("NOT"));
    return combineClauses(clauses, Query.And::new);
  }

  private Query parseClause(@Nullable String field, boolean followsField, int depth) {
    if (depth > MAX_DEPTH) {
      throw createError("the nesting depth exceeds " + MAX_DEPTH);
    }
    if (acceptKeyword("NOT")) {
      return new Query.Not(parseClause(field, followsField, depth + 1));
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
      return group;
    }
    if (acceptCharacter('[') || acceptCharacter('{')) {
      return parseRange(field);
    }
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
    if (!isDelimiter(position)) {
      throw createError(
          isPrefix
              ? "'*' is supported only at the end of a term"
              : "expected whitespace or a parenthesis after the closing quote");
    }
    int valueField = field == null ? -1 : analyzer.getValueFields().findField(field);
    if (field != null
        && valueField >= 0
        && (analyzer.getValueFields().isNumber(valueField) || !analyzer.selectsField(field))) {
      if (isPrefix || editCount > 0) {
        throw createError("the index has no words of `" + field + "`; use a value or a range");
      }
      byte[] value = encodeValue(valueField, token);
      countWords(1);
      return ValueRange.create(valueField, value, true, value, true);
    }
    Query phrase = createPhrase(token, field, isPrefix);
    return editCount == 0 ? phrase : createFuzzyTerm(phrase, field, editCount);
  }

  private int readEditCount() {
    int count = isDelimiter(position) ? TermMatcher.MAX_EDIT_COUNT : text.charAt(position++) - '0';
    if (count < 0 || count > TermMatcher.MAX_EDIT_COUNT || !isDelimiter(position)) {
      throw createError("the number after '~' must be 0, 1 or 2");
    }
    return count;
  }

  /** Each smaller distance is a further clause, so that closer words score higher. */
  private Query createFuzzyTerm(Query exact, @Nullable String field, int maxEditCount) {
    countWords(WORDS_PER_FUZZY_TERM - 1);
    List<Query> clauses = new ArrayList<>(List.of(exact));
    for (int editCount = 1; editCount <= maxEditCount; editCount++) {
      TermQuery similar = new TermQuery(terms, 0, field, false, editCount);
      if (terms.count > 1
          || similar.createMatcher().getCharacterCount() > TermMatcher.MAX_FUZZY_CHARACTER_COUNT) {
        throw createError(
            "'~' needs one word of at most "
                + TermMatcher.MAX_FUZZY_CHARACTER_COUNT
                + " characters");
      }
      clauses.add(similar);
    }
    return new Query.Or(List.copyOf(clauses));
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
    if ((!includesMax && !acceptCharacter('}')) || !isDelimiter(position)) {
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
    while (!isDelimiter(position) && ":*~".indexOf(text.charAt(position)) < 0) {
      char character = text.charAt(position);
      if (character == '\\' && position + 1 < text.length()) {
        character = text.charAt(++position);
      } else if (UNSUPPORTED_CHARACTERS.indexOf(character) >= 0
          || (token.isEmpty() && "+-<>=".indexOf(character) >= 0)) {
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

  private Query createPhrase(String token, @Nullable String field, boolean isPrefix) {
    terms.clear();
    WordTokenizer.tokenizeWords(JsonStrings.encodeContent(token), 0, 0, terms, MAX_WORD_COUNT + 1);
    if (terms.count == 0) {
      throw createError("the term has no letter or digit");
    }
    countWords(terms.count);
    analyzer.normalizeTerms(terms, 0);
    terms.expandWords();
    List<TermQuery> words = new ArrayList<>();
    for (int index = 0; index < terms.count; index++) {
      words.add(new TermQuery(terms, index, field, isPrefix && index == terms.count - 1));
    }
    return words.size() == 1 ? words.getFirst() : new Query.Phrase(List.copyOf(words));
  }

  private static Query combineClauses(List<Query> clauses, Function<List<Query>, Query> operator) {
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
