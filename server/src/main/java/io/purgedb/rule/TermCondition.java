package io.purgedb.rule;

import io.purgedb.selector.Condition;
import io.purgedb.selector.FieldPath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The {@link Term terms} that every match of a selector has. */
public sealed interface TermCondition {

  record Has(Term term) implements TermCondition {}

  record AllOf(List<TermCondition> operands) implements TermCondition {}

  record AnyOf(List<TermCondition> operands) implements TermCondition {}

  /**
   * {@code hasher} is null if {@code condition}, which applies to the path {@code pathHash}, is
   * hashed already.
   */
  static TermCondition fromCondition(
      long pathHash, Condition condition, @Nullable JsonHasher hasher) {
    Function<Condition, TermCondition> mapOperand = each -> fromCondition(pathHash, each, hasher);
    Function<JsonNode, TermCondition> mapValue =
        value -> {
          List<TermCondition> operands = new ArrayList<>();
          Term.visitTerms(
              pathHash,
              hasher == null ? value : hasher.hashValue(value),
              term -> operands.add(new Has(term)));
          return new AllOf(operands);
        };
    return switch (condition) {
      case Condition.And and -> new AllOf(and.conditions().stream().map(mapOperand).toList());
      case Condition.Or or -> new AnyOf(or.conditions().stream().map(mapOperand).toList());
      case Condition.Field field
          when hasher != null
              && pathHash == 0
              && PartlyHashedSelectors.isHashedPath(field.path().names()) -> {
        List<String> names = field.path().names();
        yield fromCondition(
            0,
            new Condition.Field(new FieldPath(names.subList(1, names.size())), field.condition()),
            null);
      }
      case Condition.Field field -> {
        long fieldHash = pathHash;
        for (String name : field.path().names()) {
          if (hasher != null && !JsonHasher.isHashable(name)) {
            yield new Has(Term.UNIVERSAL);
          }
          fieldHash = Term.extendPath(fieldHash, hasher == null ? name : hasher.hashName(name));
        }
        yield fromCondition(fieldHash, field.condition(), hasher);
      }
      case Condition.ElementMatch match -> mapOperand.apply(match.condition());
      case Condition.AllMatch match -> mapOperand.apply(match.condition());
      case Condition.Comparison test when test.operator() == Condition.Operator.EQ ->
          mapValue.apply(test.operand());
      case Condition.In in -> new AnyOf(in.operands().stream().map(mapValue).toList());
      case Condition.All all -> new AllOf(all.operands().stream().map(mapValue).toList());
      default -> new Has(Term.UNIVERSAL);
    };
  }

  /** Returns whether it is the condition that every revision satisfies. */
  default boolean isUniversal() {
    return this instanceof Has(Term term) && term.equals(Term.UNIVERSAL);
  }

  /** Returns every term of the condition but {@link Term#UNIVERSAL}. */
  default Stream<Term> streamTerms() {
    return switch (this) {
      case Has has -> isUniversal() ? Stream.empty() : Stream.of(has.term);
      case AllOf all -> all.operands.stream().flatMap(TermCondition::streamTerms);
      case AnyOf any -> any.operands.stream().flatMap(TermCondition::streamTerms);
    };
  }

  /**
   * Returns an implied condition on only the paths that {@code isIncluded} accepts, or else a
   * universal one.
   */
  default TermCondition restrictToPaths(LongPredicate isIncluded) {
    return switch (this) {
      case Has has -> isIncluded.test(has.term.pathHash()) ? this : new Has(Term.UNIVERSAL);
      case AllOf all -> {
        List<TermCondition> operands =
            all.operands.stream()
                .map(each -> each.restrictToPaths(isIncluded))
                .filter(each -> !each.isUniversal())
                .toList();
        yield operands.isEmpty() ? new Has(Term.UNIVERSAL) : new AllOf(operands);
      }
      case AnyOf any -> {
        List<TermCondition> operands =
            any.operands.stream().map(each -> each.restrictToPaths(isIncluded)).toList();
        yield operands.isEmpty() || operands.contains(new Has(Term.UNIVERSAL))
            ? new Has(Term.UNIVERSAL)
            : new AnyOf(operands);
      }
    };
  }

  /**
   * Returns terms of which every match has one. A conjunction takes the operand whose terms index
   * the fewest entries, so a common value such as a document type does not collect the entries of
   * all patients.
   */
  default List<Term> selectTerms(ToIntFunction<Term> entryCounts) {
    return switch (this) {
      case Has has -> List.of(has.term);
      case AllOf all ->
          all.operands.stream()
              .map(each -> each.selectTerms(entryCounts))
              .filter(terms -> !terms.contains(Term.UNIVERSAL))
              .min(
                  Comparator.comparingInt(
                      terms -> terms.stream().mapToInt(entryCounts).max().orElse(0)))
              .orElse(List.of(Term.UNIVERSAL));
      case AnyOf any ->
          any.operands.stream()
              .flatMap(each -> each.selectTerms(entryCounts).stream())
              .distinct()
              .toList();
    };
  }
}
