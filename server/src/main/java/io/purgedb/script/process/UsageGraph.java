package io.purgedb.script.process;

import com.oracle.js.parser.ir.BinaryNode;
import com.oracle.js.parser.ir.ExpressionStatement;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.Statement;
import com.oracle.js.parser.ir.ThrowNode;
import com.oracle.js.parser.ir.VarNode;
import io.purgedb.script.Script;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which top-level statements of a source use which, to tell its function from its helpers. The
 * effect of a validation is to throw, and that of a map function to emit.
 */
final class UsageGraph {
  /** What the function is that a statement yields or declares. {@code runtime.js} has the names. */
  enum Role {
    ENTRY,
    /** Another function could be the entry as well. */
    CONTESTED,
    /** It has no effect, so it is the entry only if it is the only candidate. */
    INERT,
    /** It can have the effect, but other code uses it, or it only throws beside a validation. */
    USED,
    /** It has no effect, and other code uses it or an unused function has the effect. */
    HELPER
  }

  private final Script.Kind kind;
  private final List<Statement> statements;
  private final List<NodeSummary> summaries;

  /** For each statement, those that it can use, directly or not, and itself. */
  private final List<BitSet> usedSets = new ArrayList<>();

  /** The statements that a function or a call uses, and that do not use it in turn. */
  private final BitSet helpers = new BitSet();

  private final BitSet effectfulStatements = new BitSet();

  /** The statements that name a function with an effect, and are no helpers. */
  private final BitSet rivals = new BitSet();

  /** {@code statements} are in source order. */
  UsageGraph(Script.Kind kind, List<Statement> statements) {
    this.kind = kind;
    this.statements = statements;
    summaries = statements.stream().map(NodeSummary::new).toList();
    Map<String, BitSet> definitionsByKey = new HashMap<>();
    for (int index = 0; index < summaries.size(); index++) {
      for (String key : summaries.get(index).getDefinedKeys()) {
        definitionsByKey.computeIfAbsent(key, _ -> new BitSet()).set(index);
      }
      effectfulStatements.set(index, hasOwnEffect(summaries.get(index)));
    }
    for (int index = 0; index < summaries.size(); index++) {
      usedSets.add(collectUsedStatements(index, definitionsByKey));
    }
    IntStream.range(0, summaries.size())
        .filter(user -> canProcessDocuments(summaries.get(user)))
        .forEach(
            user ->
                usedSets.get(user).stream()
                    .filter(used -> !canUse(used, user))
                    .forEach(helpers::set));
    IntStream.range(0, summaries.size())
        .filter(index -> !helpers.get(index) && hasEffect(index))
        .filter(
            index ->
                summaries.get(index).hasFunction() && canProcessDocuments(summaries.get(index)))
        .filter(index -> !summaries.get(index).getDefinedKeys().isEmpty())
        .forEach(rivals::set);
  }

  /** Returns whether a function or a call of another statement can use {@code statement}. */
  boolean isUsed(Statement statement) {
    return helpers.get(statements.indexOf(statement));
  }

  /** Returns whether the top-level {@code statement} can have the effect, also indirectly. */
  boolean mayHaveEffect(Statement statement) {
    int index = statements.indexOf(statement);
    return hasEffect(index)
        || usedSets.get(index).stream().anyMatch(used -> summaries.get(used).hasIndirectCall());
  }

  /** Returns the statements that name a function of which {@code statement} may be a helper. */
  List<Statement> listPossibleEntries(Statement statement) {
    int index = statements.indexOf(statement);
    boolean mayHaveEffect = mayHaveEffect(statement);
    return rivals.stream()
        .filter(other -> other != index && (!mayHaveEffect || canUse(other, index)))
        .mapToObj(statements::get)
        .toList();
  }

  /** Returns whether a function without a name has the effect, and may be the entry instead. */
  boolean hasAnonymousRival(Statement statement) {
    int firstIndex = mayHaveEffect(statement) ? statements.indexOf(statement) + 1 : 0;
    return IntStream.range(firstIndex, statements.size())
        .filter(index -> summaries.get(index).getDefinedKeys().isEmpty())
        .anyMatch(index -> summaries.get(index).hasFunction() && hasEffect(index));
  }

  /** Returns the role for {@code statement}, or for the top-level statement that contains it. */
  Role computeRole(Statement statement) {
    int index =
        (int)
            statements.stream()
                .limit(statements.size() - 1L)
                .takeWhile(other -> other.getFinish() < statement.getFinish())
                .count();
    boolean mayHaveEffect = mayHaveEffect(statements.get(index));
    if (helpers.get(index)) {
      return mayHaveEffect ? Role.USED : Role.HELPER;
    }
    boolean isDeclaration = statement instanceof VarNode;
    if (!isDeclaration
        && kind == Script.Kind.VALIDATION
        && isUnconditionalThrow(statement)
        && effectfulStatements.stream().anyMatch(other -> other != index)) {
      return Role.USED;
    }
    int[] others =
        rivals.stream()
            .filter(other -> other != index && (!canUse(index, other) || canUse(other, index)))
            .toArray();
    NodeSummary summary = summaries.get(index);
    if (!mayHaveEffect || (summary.hasFunction() && !canProcessDocuments(summary))) {
      return others.length > 0 ? Role.HELPER : Role.INERT;
    }
    // Except in a validation, an unused function that precedes the entry is taken for dead code.
    return IntStream.of(others)
            .anyMatch(
                other ->
                    kind == Script.Kind.VALIDATION
                        || (isDeclaration
                            && (other > index
                                || (canUse(other, index) && effectfulStatements.get(other)))))
        ? Role.CONTESTED
        : Role.ENTRY;
  }

  /** Excludes a function such as a self-test, which has no arguments and only names the entry. */
  private boolean canProcessDocuments(NodeSummary summary) {
    return summary.hasInput() || (summary.hasFunction() && hasOwnEffect(summary));
  }

  /** Returns whether {@code statement} assigns a function such as {@code forbid(reason)}. */
  private static boolean isUnconditionalThrow(Statement statement) {
    return statement instanceof ExpressionStatement assignment
        && assignment.getExpression() instanceof BinaryNode operation
        && operation.getRhs() instanceof FunctionNode function
        && function.getVarDeclarationBlock().getFirstStatement() instanceof ThrowNode;
  }

  private boolean canUse(int userIndex, int usedIndex) {
    return usedSets.get(userIndex).get(usedIndex);
  }

  private boolean hasEffect(int index) {
    return usedSets.get(index).intersects(effectfulStatements);
  }

  private boolean hasOwnEffect(NodeSummary summary) {
    return switch (kind) {
      case VALIDATION -> summary.hasThrow();
      case MAP -> summary.getReadKeys().contains("emit");
      case REDUCE, FILTER -> true;
    };
  }

  private BitSet collectUsedStatements(int userIndex, Map<String, BitSet> definitionsByKey) {
    BitSet usedStatements = new BitSet();
    Set<String> visitedKeys = new HashSet<>();
    Deque<Integer> pendingIndexes = new ArrayDeque<>(List.of(userIndex));
    while (!pendingIndexes.isEmpty()) {
      int index = pendingIndexes.pop();
      if (!usedStatements.get(index)) {
        usedStatements.set(index);
        for (String key : summaries.get(index).getReadKeys()) {
          BitSet definitions = definitionsByKey.get(key);
          if (definitions != null && visitedKeys.add(key)) {
            definitions.stream().forEach(pendingIndexes::push);
          }
        }
      }
    }
    return usedStatements;
  }
}
