package io.purgedb.script.process;

import com.oracle.js.parser.TokenType;
import com.oracle.js.parser.ir.BaseNode;
import com.oracle.js.parser.ir.BinaryNode;
import com.oracle.js.parser.ir.Expression;
import com.oracle.js.parser.ir.ExpressionStatement;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.IdentNode;
import com.oracle.js.parser.ir.LexicalContext;
import com.oracle.js.parser.ir.LiteralNode;
import com.oracle.js.parser.ir.Statement;
import com.oracle.js.parser.ir.VarNode;
import com.oracle.js.parser.ir.visitor.NodeVisitor;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The last function declaration of a source, if it is the function to call and no helper. CouchDB
 * refuses a source whose function has a name, but earlier releases ran it.
 */
record EntryDeclaration(VarNode declaration) {
  /**
   * Returns null if the source has no declaration, if it ends with a constant, if its last
   * expression is a reference, or if a definition uses the last declaration without being used by
   * it.
   *
   * @param statements those of the program, in source order
   */
  static @Nullable EntryDeclaration findEntry(List<Statement> statements) {
    List<VarNode> declarations =
        statements.stream()
            .filter(statement -> statement instanceof VarNode node && node.isFunctionDeclaration())
            .map(VarNode.class::cast)
            .toList();
    if (declarations.isEmpty()
        || (statements.getLast() instanceof ExpressionStatement last
            && last.getExpression() instanceof LiteralNode)
        || hasFinalReference(statements)) {
      return null;
    }
    EntryDeclaration entry = new EntryDeclaration(declarations.getLast());
    Set<String> usedNames = entry.collectUsedNames(statements);
    boolean isHelper =
        statements.stream()
            .filter(
                other -> {
                  String name = findDefinedName(other);
                  return name != null && !usedNames.contains(name);
                })
            .anyMatch(entry::isUsedBy);
    return isHelper ? null : entry;
  }

  /** A variable or member as a statement has no effect, so it can only name the function. */
  private static boolean hasFinalReference(List<Statement> statements) {
    for (Statement statement : statements.reversed()) {
      if (statement instanceof ExpressionStatement last) {
        return findRootName(last.getExpression()) != null;
      }
    }
    return false;
  }

  /**
   * Returns the variable that {@code statement} declares, or that it assigns or assigns a member
   * of. Returns null for any other statement, and for one that only defines an alias.
   */
  private static @Nullable String findDefinedName(Statement statement) {
    return switch (statement) {
      case VarNode node when !(node.getInit() instanceof IdentNode) -> node.getName().getName();
      case ExpressionStatement node
          when node.getExpression() instanceof BinaryNode assignment
              && assignment.isAssignment()
              && !(assignment.getRhs() instanceof IdentNode) ->
          findRootName(assignment.getLhs());
      default -> null;
    };
  }

  /** Returns {@code a} for {@code a}, {@code a.b} and {@code a[b]}, and otherwise null. */
  private static @Nullable String findRootName(Expression expression) {
    return switch (expression) {
      case IdentNode identifier -> identifier.getName();
      case BaseNode member -> findRootName(member.getBase());
      default -> null;
    };
  }

  String getName() {
    return declaration.getName().getName();
  }

  /**
   * Returns whether {@code last}, the last expression of the source, only sets something up. Its
   * value may still be a function, as that of a polyfill or of {@code Object.assign} is.
   */
  boolean isPreparedBy(ExpressionStatement last) {
    Expression expression = last.getExpression();
    return last.getFinish() < declaration.getFinish()
        && !isFunctionLiteral(expression)
        && (expression.isAssignment() || !isUsedBy(last));
  }

  private static boolean isFunctionLiteral(Expression expression) {
    return expression instanceof FunctionNode
        || (expression instanceof BinaryNode sequence
            && sequence.isTokenType(TokenType.COMMARIGHT)
            && isFunctionLiteral(sequence.getRhs()));
  }

  /** Returns the own name, and those that the function uses directly or through others. */
  private Set<String> collectUsedNames(List<Statement> statements) {
    Set<String> names = new HashSet<>(Set.of(getName()));
    for (int previousCount = 0; names.size() > previousCount; ) {
      previousCount = names.size();
      for (Statement statement : statements) {
        String name =
            statement instanceof VarNode node
                ? node.getName().getName()
                : findDefinedName(statement);
        if (names.contains(name)) {
          names.addAll(collectFreeNames(statement));
        }
      }
    }
    return names;
  }

  private boolean isUsedBy(Statement statement) {
    return collectFreeNames(statement).contains(getName());
  }

  /** Omits each name that {@code statement} also declares, in whatever scope. */
  private static Set<String> collectFreeNames(Statement statement) {
    Set<String> names = new HashSet<>();
    Set<String> declaredNames = new HashSet<>();
    statement.accept(
        new NodeVisitor<>(new LexicalContext()) {
          @Override
          public boolean enterFunctionNode(FunctionNode function) {
            function.getParameters().forEach(parameter -> declaredNames.add(parameter.getName()));
            return true;
          }

          @Override
          public boolean enterVarNode(VarNode node) {
            declaredNames.add(node.getName().getName());
            return true;
          }

          @Override
          public boolean enterIdentNode(IdentNode identifier) {
            if (!identifier.isPropertyName()) {
              names.add(identifier.getName());
            }
            return true;
          }
        });
    names.removeAll(declaredNames);
    return names;
  }
}
