package io.purgedb.script.process;

import com.oracle.js.parser.ir.ExpressionStatement;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.Statement;
import com.oracle.js.parser.ir.VarNode;
import java.util.List;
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

  /** Returns whether {@code statement} only stores the function, as in {@code module.exports}. */
  boolean isExportedBy(ExpressionStatement statement) {
    NodeSummary summary = new NodeSummary(statement);
    return precedes(statement)
        && statement.getExpression().isAssignment()
        && summary.getReadKeys().contains(getName())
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
            || !new NodeSummary(next).hasFunction());
  }
}
