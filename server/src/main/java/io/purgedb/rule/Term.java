package io.purgedb.rule;

import io.purgedb.selector.Condition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A hashed scalar and its path without array indexes. Selectors are indexed by terms such that
 * every revision that matches a selector has one of its terms.
 */
public record Term(long pathHash, String value) {
  /** Every revision has this term. It indexes the selectors that require no particular value. */
  public static final Term UNIVERSAL = new Term(0, "");

  public static long extendPath(long pathHash, String hashedName) {
    return JsonHasher.isArrayIndex(hashedName)
        ? pathHash
        : 31 * pathHash + JsonHasher.decodePrefix(hashedName);
  }

  /** Returns a hash of this term. A collision only adds a selector to those that are evaluated. */
  long computeKey() {
    return pathHash + value.hashCode();
  }

  /** Returns every term that {@link #selectTerms} may return for the hashed {@code condition}. */
  static Set<Term> collectTerms(Condition condition) {
    Set<Term> terms = new HashSet<>();
    ToIntFunction<Term> recordTerm =
        term -> {
          terms.add(term);
          return 0;
        };
    terms.addAll(selectTerms(0, condition, recordTerm));
    return terms;
  }

  /** Visits the terms of the hashed {@code value}, whose path is {@code pathHash}. */
  public static void visitTerms(long pathHash, JsonNode value, Consumer<Term> visitor) {
    if (value.isObject()) {
      value.forEachEntry((name, member) -> visitTerms(extendPath(pathHash, name), member, visitor));
    } else if (value.isArray()) {
      value.forEach(element -> visitTerms(pathHash, element, visitor));
    } else {
      visitor.accept(new Term(pathHash, value.isNull() ? "null" : value.asString()));
    }
  }

  /**
   * Returns terms of which every match of the hashed {@code condition} has one. A conjunction takes
   * the operand whose terms index the fewest entries, so a common value such as a document type
   * does not collect the entries of all patients.
   */
  public static List<Term> selectTerms(
      long pathHash, Condition condition, ToIntFunction<Term> entryCounts) {
    return switch (condition) {
      case Condition.And and ->
          selectRarest(
              and.conditions().stream().map(each -> selectTerms(pathHash, each, entryCounts)),
              entryCounts);
      case Condition.Or or ->
          computeUnion(
              or.conditions().stream().map(each -> selectTerms(pathHash, each, entryCounts)));
      case Condition.Field field -> {
        long fieldHash = pathHash;
        for (String name : field.path().names()) {
          fieldHash = extendPath(fieldHash, name);
        }
        yield selectTerms(fieldHash, field.condition(), entryCounts);
      }
      case Condition.ElementMatch match -> selectTerms(pathHash, match.condition(), entryCounts);
      case Condition.AllMatch match -> selectTerms(pathHash, match.condition(), entryCounts);
      case Condition.Comparison test when test.operator() == Condition.Operator.EQ ->
          selectValueTerm(pathHash, test.operand(), entryCounts);
      case Condition.In in ->
          computeUnion(
              in.operands().stream().map(each -> selectValueTerm(pathHash, each, entryCounts)));
      case Condition.All all ->
          selectRarest(
              all.operands().stream().map(each -> selectValueTerm(pathHash, each, entryCounts)),
              entryCounts);
      default -> List.of(UNIVERSAL);
    };
  }

  private static List<Term> selectValueTerm(
      long pathHash, JsonNode value, ToIntFunction<Term> entryCounts) {
    List<List<Term>> alternatives = new ArrayList<>();
    visitTerms(pathHash, value, term -> alternatives.add(List.of(term)));
    return selectRarest(alternatives.stream(), entryCounts);
  }

  private static List<Term> selectRarest(
      Stream<List<Term>> alternatives, ToIntFunction<Term> entryCounts) {
    return alternatives
        .filter(terms -> !terms.contains(UNIVERSAL))
        .min(Comparator.comparingInt(terms -> terms.stream().mapToInt(entryCounts).max().orElse(0)))
        .orElse(List.of(UNIVERSAL));
  }

  private static List<Term> computeUnion(Stream<List<Term>> termLists) {
    return termLists.flatMap(List::stream).distinct().toList();
  }
}
