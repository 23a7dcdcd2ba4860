package io.purgedb.index.oracle;

import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A query as the reference of full-text search defines it. */
sealed interface Expression {
  int ANY_FIELD = -1;

  String formatQuery();

  /**
   * A word, a phrase or a prefix, or one edit distance of a fuzzy term.
   *
   * @param words for each position, the matching indexes in the dictionary
   * @param countsOnce whether it has a prefix or an edit distance
   */
  record Text(String formatQuery, int field, List<BitSet> words, boolean countsOnce)
      implements Expression {}

  /** Matches as the last of {@code distances}, and scores as their sum. */
  record Fuzzy(String formatQuery, List<Text> distances) implements Expression {}

  /** Matches as {@code exact} does with its words moved by {@code slop}, and scores as both. */
  record Proximity(Text exact, int slop) implements Expression {
    @Override
    public String formatQuery() {
      return exact.formatQuery() + "~" + slop;
    }
  }

  /** Multiplies the scores of {@code operand}. */
  record Boost(Expression operand, double factor) implements Expression {
    @Override
    public String formatQuery() {
      return (operand instanceof Boost ? "(%s)^%s" : "%s^%s")
          .formatted(operand.formatQuery(), factor);
    }
  }

  /** A test of value fields, which adds nothing to a score. */
  record Filter(String formatQuery, Predicate<Corpus.Entry> test) implements Expression {}

  record Not(Expression operand) implements Expression {
    @Override
    public String formatQuery() {
      return "(NOT " + operand.formatQuery() + ")";
    }
  }

  record Combination(boolean needsAll, List<Expression> operands) implements Expression {
    @Override
    public String formatQuery() {
      return operands.stream()
          .map(Expression::formatQuery)
          .collect(Collectors.joining(needsAll ? " AND " : " OR ", "(", ")"));
    }
  }
}
