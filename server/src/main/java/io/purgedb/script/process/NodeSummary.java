package io.purgedb.script.process;

import com.oracle.js.parser.ir.AccessNode;
import com.oracle.js.parser.ir.BaseNode;
import com.oracle.js.parser.ir.BinaryNode;
import com.oracle.js.parser.ir.CallNode;
import com.oracle.js.parser.ir.Expression;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.IdentNode;
import com.oracle.js.parser.ir.LexicalContext;
import com.oracle.js.parser.ir.Node;
import com.oracle.js.parser.ir.Scope;
import com.oracle.js.parser.ir.ThrowNode;
import com.oracle.js.parser.ir.VarNode;
import com.oracle.js.parser.ir.visitor.NodeVisitor;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * What a statement or an expression at the top level of a program contains, at any depth.
 *
 * <p>One node can use the value of another if it reads a key that the other defines. A key is a
 * global variable {@code a}, its member {@code a.b}, any of its members {@code a.*}, or a member
 * that is reached through {@code this} or a prototype.
 */
final class NodeSummary {
  private static final Set<String> CODE_LOADERS = Set.of("require", "eval", "Function");

  private final Set<String> readKeys = new HashSet<>();
  private final Set<String> definedKeys = new HashSet<>();
  private boolean hasFunction;
  private boolean hasCall;
  private boolean hasInput;
  private boolean hasThrow;
  private boolean hasIndirectCall;

  NodeSummary(Node root) {
    root.accept(new Collector());
  }

  Set<String> getReadKeys() {
    return readKeys;
  }

  Set<String> getDefinedKeys() {
    return definedKeys;
  }

  boolean hasFunction() {
    return hasFunction;
  }

  boolean hasCall() {
    return hasCall;
  }

  /** Returns whether a function of it takes arguments, or a call outside its functions runs. */
  boolean hasInput() {
    return hasInput;
  }

  boolean hasThrow() {
    return hasThrow;
  }

  /** Returns whether it can call a function that none of its keys names. */
  boolean hasIndirectCall() {
    return hasIndirectCall || !Collections.disjoint(readKeys, CODE_LOADERS);
  }

  private final class Collector extends NodeVisitor<LexicalContext> {
    /** The parts of declarations, assignments and member accesses that are already recorded. */
    private final Set<Node> recordedNodes = Collections.newSetFromMap(new IdentityHashMap<>());

    private int functionDepth;

    Collector() {
      super(new LexicalContext());
    }

    @Override
    public boolean enterFunctionNode(FunctionNode function) {
      hasFunction = true;
      hasInput |= function.getNumOfParams() > 0 || function.needsArguments();
      functionDepth++;
      return true;
    }

    @Override
    public Node leaveFunctionNode(FunctionNode function) {
      functionDepth--;
      return function;
    }

    @Override
    public boolean enterThrowNode(ThrowNode node) {
      hasThrow = true;
      return true;
    }

    @Override
    public boolean enterCallNode(CallNode call) {
      hasCall = true;
      hasInput |= functionDepth == 0;
      if (functionDepth == 0
          && call.getFunction() instanceof AccessNode method
          && method.getProperty().equals("assign")
          && !call.getArgs().isEmpty()) {
        addDefinition(call.getArgs().getFirst());
      }
      hasIndirectCall |=
          switch (call.getFunction()) {
            case IdentNode name -> isLocal(name);
            case AccessNode member -> List.of("call", "apply").contains(member.getProperty());
            default -> true;
          };
      return true;
    }

    @Override
    public boolean enterVarNode(VarNode node) {
      recordedNodes.add(node.getName());
      if (functionDepth == 0) {
        definedKeys.add(node.getName().getName());
      }
      return true;
    }

    @Override
    public boolean enterBinaryNode(BinaryNode node) {
      if (node.isAssignment() && (functionDepth == 0 || node.getRhs() instanceof FunctionNode)) {
        addDefinition(node.getLhs());
      }
      return true;
    }

    @Override
    public boolean enterAccessNode(AccessNode member) {
      if (!recordedNodes.contains(member)) {
        readKeys.add("prototype." + member.getProperty());
        if (member.getBase() instanceof IdentNode base && !isLocal(base)) {
          recordedNodes.add(base);
          readKeys.addAll(List.of(base.getName(), base.getName() + "." + member.getProperty()));
        }
      }
      return true;
    }

    @Override
    public boolean enterIdentNode(IdentNode name) {
      if (!name.isPropertyName() && !recordedNodes.contains(name) && !isLocal(name)) {
        readKeys.addAll(List.of(name.getName(), name.getName() + ".*"));
      }
      return true;
    }

    private void addDefinition(Expression target) {
      recordedNodes.add(target);
      switch (target) {
        case IdentNode name -> {
          if (!isLocal(name)) {
            definedKeys.add(name.getName());
          }
        }
        case AccessNode member when member.getBase() instanceof IdentNode base -> {
          recordedNodes.add(base);
          if (!isLocal(base)) {
            String suffix = "." + member.getProperty();
            definedKeys.addAll(
                List.of(base.getName() + suffix, base.getName() + ".*", "this" + suffix));
          }
        }
        case BaseNode member -> {
          if (member instanceof AccessNode method
              && method.getBase() instanceof AccessNode owner
              && owner.getProperty().equals("prototype")) {
            definedKeys.add("prototype." + method.getProperty());
          }
          addDefinition(member.getBase());
        }
        // A destructuring pattern.
        default -> definedKeys.addAll(new NodeSummary(target).readKeys);
      }
    }

    private boolean isLocal(IdentNode name) {
      if (name.isThis() || functionDepth == 0 || !lc.getBlocks().hasNext()) {
        return false;
      }
      // Scope.inFunction is false in a top-level arrow function.
      for (Scope scope = lc.getCurrentBlock().getScope();
          !scope.isGlobalScope();
          scope = scope.getParent()) {
        if (scope.hasSymbol(name.getName())) {
          return true;
        }
      }
      return false;
    }
  }
}
