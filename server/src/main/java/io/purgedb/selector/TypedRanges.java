package io.purgedb.selector;

import io.purgedb.selector.Condition.Operator;
import java.util.List;

/**
 * Restricts each range of an exact selector to values of its operand's JSON type. The result of a
 * range is unknown for any other value, and a selector matches only if it does so for every result.
 * Below an odd number of negations, such a value therefore counts as in range.
 */
final class TypedRanges {
  private TypedRanges() {}

  static Condition restrictRanges(Condition condition) {
    return restrictRanges(condition, false);
  }

  private static Condition restrictRanges(Condition condition, boolean isNegated) {
    return switch (condition) {
      case Condition.And and -> new Condition.And(restrictRanges(and.conditions(), isNegated));
      case Condition.Or or -> new Condition.Or(restrictRanges(or.conditions(), isNegated));
      case Condition.Not not -> new Condition.Not(restrictRanges(not.condition(), !isNegated));
      case Condition.Field field ->
          new Condition.Field(field.path(), restrictRanges(field.condition(), isNegated));
      case Condition.ElementMatch match ->
          new Condition.ElementMatch(restrictRanges(match.condition(), isNegated));
      case Condition.AllMatch match ->
          new Condition.AllMatch(restrictRanges(match.condition(), isNegated));
      case Condition.KeyMapMatch match ->
          new Condition.KeyMapMatch(restrictRanges(match.condition(), isNegated));
      case Condition.Comparison range
          when range.operator() != Operator.EQ && range.operator() != Operator.NE -> {
        Condition hasType = new Condition.Type(Collation.getTypeName(range.operand()));
        yield isNegated
            ? new Condition.Or(List.of(new Condition.Not(hasType), range))
            : new Condition.And(List.of(hasType, range));
      }
      default -> condition;
    };
  }

  private static List<Condition> restrictRanges(List<Condition> conditions, boolean isNegated) {
    return conditions.stream().map(condition -> restrictRanges(condition, isNegated)).toList();
  }
}
