package io.purgedb.index.analysis;

import io.purgedb.model.DatabaseException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Parses this subset of Lucene's query syntax, and refuses the rest:
 *
 * <pre>
 * disjunction = conjunction { [ "OR" ] conjunction }
 * conjunction = clause { "AND" clause | "NOT" clause }
 * clause      = "NOT" clause | "*:*" | [ field ":" ] ( "(" disjunction ")" | phrase [ "*" ] )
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

  private final String text;
  private final TermList terms = new TermList();
  private int position;
  private int wordCount;

  private QueryParser(String text) {
    this.text = text;
  }

  static Query parseQuery(String text) {
    QueryParser parser = new QueryParser(text);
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
    boolean isQuoted = acceptCharacter('"');
    String token = isQuoted ? readQuotedText() : readText();
    if (!isQuoted && acceptCharacter(':')) {
      if (followsField) {
        throw createError("a term has a second ':'; escape it, or quote the value");
      }
      return parseClause(token, true, depth + 1);
    }
    boolean isPrefix = acceptCharacter('*');
    if (!isDelimiter(position)) {
      throw createError(
          isPrefix
              ? "'*' is supported only at the end of a term"
              : "expected whitespace or a parenthesis after the closing quote");
    }
    return createPhrase(token, field, isPrefix);
  }

  private String readText() {
    if (isAtKeyword("AND") || isAtKeyword("OR")) {
      throw createError("expected a term, but found an operator");
    }
    StringBuilder token = new StringBuilder();
    while (!isDelimiter(position) && ":*".indexOf(text.charAt(position)) < 0) {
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

  /** Skips whitespace, and returns whether {@code keyword} follows. */
  private boolean isAtKeyword(String keyword) {
    while (position < text.length() && Character.isWhitespace(text.charAt(position))) {
      position++;
    }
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
