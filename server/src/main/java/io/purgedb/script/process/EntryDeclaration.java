package io.purgedb.script.process;

import com.oracle.js.parser.ir.ExpressionStatement;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.Statement;
import com.oracle.js.parser.ir.VarNode;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The last function declaration of a source. CouchDB never calls it, but release 0.5.0 did.
 *
 * @param statements those of the program, in source order
 */
record EntryDeclaration(VarNode declaration, List<Statement> statements) {
  static @Nullable EntryDeclaration findEntry(List<Statement> statements) {
    for (Statement statement : statements.reversed()) {
      if (statement instanceof VarNode node && node.isFunctionDeclaration()) {
        return new EntryDeclaration(node, statements);
      }
    }
    return null;
  }

  String getName() {
    return declaration.getName().getName();
  }

  boolean precedes(Statement statement) {
    return declaration.getFinish() < statement.getFinish();
  }

  /** Returns whether another function follows, or other code can call the declared one. */
  boolean mayBeHelper() {
    return statements.stream()
            .anyMatch(other -> precedes(other) && new NodeSummary(other).hasFunction())
        || isUsed();
  }

  /** Returns whether another function or a call has the name, or a variable that holds it. */
  private boolean isUsed() {
    List<NodeSummary> others =
        statements.stream()
            .filter(other -> !other.equals(declaration))
            .map(NodeSummary::new)
            .toList();
    Set<String> aliases = new HashSet<>(Set.of(getName()));
    for (int previousCount = 0; aliases.size() > previousCount; ) {
      previousCount = aliases.size();
      for (NodeSummary other : others) {
        if (!Collections.disjoint(other.getGlobalNames(), aliases)) {
          if (other.hasFunction() || other.hasCall()) {
            return true;
          }
          aliases.addAll(other.getAssignedNames());
        }
      }
    }
    return false;
  }

  /** Returns whether {@code statement} only stores the function, as in {@code module.exports}. */
  boolean isExportedBy(ExpressionStatement statement) {
    NodeSummary summary = new NodeSummary(statement);
    return precedes(statement)
        && statement.getExpression().isAssignment()
        && summary.getGlobalNames().contains(getName())
        && !summary.hasFunction()
        && !summary.hasCall();
  }

  /**
   * Returns whether the next statement may be the arguments of a call that returns the function, as
   * release 0.5.0 read {@code function create(limit) {...}(1)}.
   */
  boolean mayBeCalledInPlace(String source) {
    int nextIndex = statements.indexOf(declaration) + 1;
    return nextIndex < statements.size()
        && statements.get(nextIndex) instanceof ExpressionStatement next
        && declaration.getInit() instanceof FunctionNode function
        && source.charAt(ProgramRewriter.getStart(next)) == '('
        && !source
            .substring(function.getFinish(), ProgramRewriter.getStart(next))
            .strip()
            .startsWith(";")
        && (new NodeSummary(function.getBody()).hasFunction()
            || !new NodeSummary(next).hasFunction())
        && !isUsed();
  }
}
