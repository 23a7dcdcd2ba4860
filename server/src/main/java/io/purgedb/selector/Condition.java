package io.purgedb.selector;

import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/**
 * A node of a normalized selector, which tests one JSON value. As in CouchDB, fields and negations
 * are pushed down: a {@link Field} holds no {@link And}, {@link Or} or other field directly, and
 * {@link Not} holds only an operator that has no inverse. A missing field therefore fails a negated
 * comparison too. An {@link And} holds no other directly. The exception is a range of an exact
 * selector, which {@link TypedRanges} replaces by a combination with a {@link Type}.
 */
public sealed interface Condition {
  /** Tests {@code value} without a step limit. */
  default boolean matches(JsonNode value, Collation collation) {
    return matches(value, collation, StepBudget.createUnlimited());
  }

  default boolean matches(JsonNode value, Collation collation, StepBudget budget) {
    budget.consumeSteps(1);
    return testValue(value, collation, budget);
  }

  /** Implements {@link #matches}, which has consumed the step of this node. */
  boolean testValue(JsonNode value, Collation collation, StepBudget budget);

  /** The operator of a {@link Comparison}. */
  enum Operator {
    LT,
    LTE,
    EQ,
    NE,
    GTE,
    GT;

    Operator negate() {
      return switch (this) {
        case LT -> GTE;
        case LTE -> GT;
        case EQ -> NE;
        case NE -> EQ;
        case GTE -> LT;
        case GT -> LTE;
      };
    }

    boolean accepts(int order) {
      return switch (this) {
        case LT -> order < 0;
        case LTE -> order <= 0;
        case EQ -> order == 0;
        case NE -> order != 0;
        case GTE -> order >= 0;
        case GT -> order > 0;
      };
    }
  }

  /** Without conditions, as for the selector <code>{}</code>, it matches every value. */
  record And(List<Condition> conditions) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      return conditions.stream().allMatch(condition -> condition.matches(value, collation, budget));
    }
  }

  /** Without conditions it matches no value. */
  record Or(List<Condition> conditions) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      return conditions.stream().anyMatch(condition -> condition.matches(value, collation, budget));
    }
  }

  record Not(Condition condition) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      return !condition.matches(value, collation, budget);
    }
  }

  /** A missing field matches only {@code $exists: false}. */
  record Field(FieldPath path, Condition condition) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      JsonNode child = path.findValue(value);
      if (child == null) {
        return condition instanceof Exists exists
            && !exists.isExpected()
            && path.isAbsentMember(value);
      }
      return condition.matches(
          child, path.isDocumentId() ? Collation.DOCUMENT_ID : collation, budget);
    }
  }

  record Comparison(Operator operator, JsonNode operand) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      return operator.accepts(collation.compare(value, operand));
    }
  }

  record Exists(boolean isExpected) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      return isExpected;
    }
  }

  /**
   * {@code $in}, which tests the elements of an array instead of the array.
   *
   * @param operands sorted by {@link Collation#UNICODE}
   * @param operandsByCodePoint the same values, sorted by {@link Collation#CODE_POINT}
   */
  record In(List<JsonNode> operands, List<JsonNode> operandsByCodePoint) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      budget.consumeSteps(value.isArray() ? value.size() : 0);
      List<JsonNode> sorted = collation == Collation.UNICODE ? operands : operandsByCodePoint;
      Collation order = collation == Collation.UNICODE ? collation : Collation.CODE_POINT;
      return (value.isArray() ? value.valueStream() : List.of(value).stream())
          .anyMatch(element -> Collections.binarySearch(sorted, element, order) >= 0);
    }
  }

  /** {@code $all}: the array holds every operand, or equals the only one. */
  record All(List<JsonNode> operands) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      if (!value.isArray() || operands.isEmpty()) {
        return false;
      }
      budget.consumeSteps((long) value.size() + operands.size());
      Collation exact = Collation.CODE_POINT;
      Set<JsonNode> missingOperands = new TreeSet<>(exact);
      missingOperands.addAll(operands);
      value.forEach(missingOperands::remove);
      return missingOperands.isEmpty()
          || (operands.size() == 1 && exact.compare(operands.getFirst(), value) == 0);
    }
  }

  record ElementMatch(Condition condition) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      return value.isArray()
          && value.valueStream().anyMatch(element -> condition.matches(element, collation, budget));
    }
  }

  record AllMatch(Condition condition) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      return value.isArray()
          && !value.isEmpty()
          && value.valueStream().allMatch(element -> condition.matches(element, collation, budget));
    }
  }

  record KeyMapMatch(Condition condition) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      return value.propertyNames().stream()
          .anyMatch(name -> condition.matches(StringNode.valueOf(name), collation, budget));
    }
  }

  record Type(String name) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      return Collation.getTypeName(value).equals(name);
    }
  }

  record Size(int elementCount) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      return value.isArray() && value.size() == elementCount;
    }
  }

  record Modulo(BigInteger divisor, BigInteger remainder) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      return value.isIntegralNumber()
          && value.bigIntegerValue().remainder(divisor).equals(remainder);
    }
  }

  record BeginsWith(String prefix) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      return value.isString() && value.stringValue().startsWith(prefix);
    }
  }

  record Regex(BoundedRegex regex) implements Condition {
    @Override
    public boolean testValue(JsonNode value, Collation collation, StepBudget budget) {
      // One search of a long string takes as long as millions of steps.
      budget.checkCancellation();
      return value.isString() && regex.occursIn(value.stringValue());
    }
  }
}
