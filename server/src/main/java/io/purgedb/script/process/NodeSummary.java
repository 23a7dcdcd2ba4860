package io.purgedb.script.process;

import com.oracle.js.parser.ir.BinaryNode;
import com.oracle.js.parser.ir.CallNode;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.IdentNode;
import com.oracle.js.parser.ir.LexicalContext;
import com.oracle.js.parser.ir.Node;
import com.oracle.js.parser.ir.Scope;
import com.oracle.js.parser.ir.VarNode;
import com.oracle.js.parser.ir.visitor.NodeVisitor;
import java.util.HashSet;
import java.util.Set;

/** What a statement or an expression at the top level of a program contains, at any depth. */
final class NodeSummary {
  private final Set<String> globalNames = new HashSet<>();
  private final Set<String> assignedNames = new HashSet<>();
  private boolean hasFunction;
  private boolean hasCall;

  NodeSummary(Node root) {
    root.accept(
        new NodeVisitor<>(new LexicalContext()) {
          @Override
          public boolean enterFunctionNode(FunctionNode function) {
            hasFunction = true;
            return true;
          }

          @Override
          public boolean enterCallNode(CallNode call) {
            hasCall = true;
            return true;
          }

          @Override
          public boolean enterVarNode(VarNode node) {
            assignedNames.add(node.getName().getName());
            return true;
          }

          @Override
          public boolean enterBinaryNode(BinaryNode node) {
            if (node.isAssignment() && !hasFunction) {
              assignedNames.addAll(new NodeSummary(node.getLhs()).globalNames);
            }
            return true;
          }

          @Override
          public boolean enterIdentNode(IdentNode identifier) {
            if (!identifier.isPropertyName() && !isLocal(identifier.getName(), lc)) {
              globalNames.add(identifier.getName());
            }
            return true;
          }
        });
  }

  private static boolean isLocal(String name, LexicalContext context) {
    if (!context.getBlocks().hasNext()) {
      return false;
    }
    for (Scope scope = context.getCurrentBlock().getScope();
        scope.inFunction();
        scope = scope.getParent()) {
      if (scope.hasSymbol(name)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the variables that it names, except the parameters and variables of its functions. */
  Set<String> getGlobalNames() {
    return globalNames;
  }

  /** Returns the variables that it declares or changes. Complete only without a function. */
  Set<String> getAssignedNames() {
    return assignedNames;
  }

  boolean hasFunction() {
    return hasFunction;
  }

  boolean hasCall() {
    return hasCall;
  }
}
