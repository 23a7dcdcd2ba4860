package io.purgedb.script.process;

import com.oracle.js.parser.ErrorManager;
import com.oracle.js.parser.Parser;
import com.oracle.js.parser.ParserException;
import com.oracle.js.parser.ScriptEnvironment;
import com.oracle.js.parser.Source;
import com.oracle.js.parser.Token;
import com.oracle.js.parser.TokenType;
import com.oracle.js.parser.ir.BaseNode;
import com.oracle.js.parser.ir.BinaryNode;
import com.oracle.js.parser.ir.Block;
import com.oracle.js.parser.ir.CallNode;
import com.oracle.js.parser.ir.Expression;
import com.oracle.js.parser.ir.ExpressionStatement;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.IdentNode;
import com.oracle.js.parser.ir.LexicalContext;
import com.oracle.js.parser.ir.LiteralNode;
import com.oracle.js.parser.ir.ReturnNode;
import com.oracle.js.parser.ir.Statement;
import com.oracle.js.parser.ir.TryNode;
import com.oracle.js.parser.ir.VarNode;
import com.oracle.js.parser.ir.visitor.NodeVisitor;
import com.oracle.truffle.js.runtime.JSConfig;
import io.purgedb.script.Script;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts the source of a {@code Script} into the body of a function that runs it as a program,
 * and reports the candidates for its function, among which {@code runtime.js} selects.
 *
 * <p>The body calls {@code $record(role, value)} for each expression statement that runs, so the
 * last call has the value that CouchDB takes. The role is a {@link UsageGraph.Role}, or {@code
 * EXPLICIT} if the statement has no purpose but to be that value. The body returns the {@link
 * EntryDeclaration}, if there is one.
 */
final class ProgramRewriter {
  private static final Pattern FUNCTION_KEYWORD = Pattern.compile("function[^\\w$]");

  /** The syntax extensions make a function without a name an expression statement. */
  private static final ScriptEnvironment SYNTAX =
      ScriptEnvironment.builder()
          .ecmaScriptVersion(JSConfig.ECMAScript2025)
          .syntaxExtensions(true)
          .annexB(true)
          .allowBigInt(true)
          .classFields(true)
          .privateFieldsIn(true)
          .build();

  /** The arguments of {@code runtime.js}. {@code fallbackBody} is a {@link FallbackProgram}. */
  record Bodies(String factoryBody, String fallbackBody) {}

  private final Script.Kind kind;
  private final String source;
  private final List<Statement> statements;
  private final FunctionNode program;
  private final @Nullable EntryDeclaration entry;
  private final UsageGraph usage;

  private ProgramRewriter(Script script, FunctionNode program) {
    this.kind = script.kind();
    this.source = script.source();
    this.program = program;
    statements = new ArrayList<>(program.getBody().getStatements());
    statements.sort(Comparator.comparingInt(Statement::getFinish));
    entry = EntryDeclaration.findEntry(statements);
    usage = new UsageGraph(script.kind(), statements);
  }

  static Bodies createBodies(Script script) {
    String source = script.source();
    // The parser counts a directive comment as part of the preceding statement. Offsets stay equal.
    String parsedSource = source.replace("//# ", "//  ").replace("//@ ", "//  ");
    try {
      FunctionNode program =
          new Parser(
                  SYNTAX,
                  Source.sourceFor("source", parsedSource),
                  new ErrorManager.ThrowErrorManager())
              .parse();
      ProgramRewriter rewriter = new ProgramRewriter(script, program);
      return new Bodies(rewriter.rewriteProgram(), rewriter.createFallbackBody());
    } catch (ParserException | StackOverflowError _) {
      // The engine reports the error, unless the source is valid as an expression.
      return new Bodies("$record('EXPLICIT', (" + source + "\n))", FallbackProgram.UNGUARDED_BODY);
    }
  }

  static int getStart(ExpressionStatement statement) {
    return Token.descPosition(Token.withDelimiter(statement.getToken()));
  }

  /** Release 0.5.0 took the first function without a name, and otherwise the last declaration. */
  private String createFallbackBody() {
    List<ExpressionStatement> expressions =
        statements.stream()
            .filter(ExpressionStatement.class::isInstance)
            .map(ExpressionStatement.class::cast)
            .toList();
    return expressions.stream()
        .filter(this::beginsWithFunctionKeyword)
        .map(Statement.class::cast)
        .findFirst()
        .or(() -> Optional.ofNullable(entry).map(EntryDeclaration::declaration))
        .or(() -> expressions.reversed().stream().findFirst())
        .map(statement -> FallbackProgram.createBody(kind, statement, usage, rewriteStatements()))
        .orElse(FallbackProgram.UNGUARDED_BODY);
  }

  private boolean beginsWithFunctionKeyword(ExpressionStatement statement) {
    return FUNCTION_KEYWORD
        .matcher(source)
        .region(getStart(statement), source.length())
        .lookingAt();
  }

  private String rewriteProgram() {
    if (entry == null) {
      return rewriteStatements();
    }
    if (entry.mayBeCalledInPlace(source) && !usage.isUsed(entry.declaration())) {
      return "throw new SyntaxError('Put a semicolon after the function `%s`, or parentheses around it.')"
          .formatted(entry.getName());
    }
    return """
        %s const $declared = %s;
        %s
        ;return {initial: $declared, final: %2$s, role: '%s'}"""
        .formatted(
            program.isStrict() ? "'use strict';" : "",
            entry.getName(),
            rewriteStatements(),
            usage.computeRole(entry.declaration()));
  }

  private String rewriteStatements() {
    StringBuilder body = new StringBuilder();
    int position = 0;
    NavigableMap<Integer, ExpressionStatement> statementsByStart = findExpressionStatements();
    for (ExpressionStatement statement : statementsByStart.values()) {
      // A directive must remain a statement. A destructuring declaration has no value.
      if ((statement.getExpression() instanceof LiteralNode<?> literal && literal.isString())
          || statement.getExpression().isTokenType(TokenType.ASSIGN_INIT)) {
        continue;
      }
      int start = getStart(statement);
      int end = statement.getFinish();
      // A statement's range includes its semicolon, but not a final quote.
      if (end < source.length()
          && !statementsByStart.containsKey(end)
          && "'\"`".indexOf(source.charAt(end)) >= 0) {
        end++;
      }
      String expression = source.substring(start, source.charAt(end - 1) == ';' ? end - 1 : end);
      // Release 0.5.0 did not run an export, and `module` is undefined.
      String format =
          entry != null && entry.isExportedBy(statement)
              ? "try {$record('%s', (%s))} catch {}"
              : "{$record('%s', (%s))}";
      body.append(source, position, start)
          .append(
              format.formatted(
                  isExplicit(statement) ? "EXPLICIT" : usage.computeRole(statement), expression));
      position = end;
    }
    return body.append(source, position, source.length()).toString();
  }

  /** Omits those of functions and finally blocks, which give the program no value. */
  private NavigableMap<Integer, ExpressionStatement> findExpressionStatements() {
    NavigableMap<Integer, ExpressionStatement> statementsByStart = new TreeMap<>();
    Set<Block> finallyBlocks = new HashSet<>();
    program.accept(
        new NodeVisitor<>(new LexicalContext()) {
          @Override
          public boolean enterFunctionNode(FunctionNode function) {
            return function.isProgram();
          }

          @Override
          public boolean enterTryNode(TryNode node) {
            finallyBlocks.add(node.getFinallyBody());
            return true;
          }

          @Override
          public boolean enterBlock(Block block) {
            return !finallyBlocks.contains(block);
          }

          @Override
          public boolean enterExpressionStatement(ExpressionStatement statement) {
            statementsByStart.put(getStart(statement), statement);
            return false;
          }
        });
    return statementsByStart;
  }

  private boolean isExplicit(ExpressionStatement statement) {
    return beginsWithFunctionKeyword(statement)
        || isLiteralOrReference(statement.getExpression())
        || ((entry == null || entry.precedes(statement))
            && statement.getExpression() instanceof CallNode call
            && returnsFunctionLiteral(call.getFunction()));
  }

  private static boolean isLiteralOrReference(Expression expression) {
    return switch (expression) {
      case FunctionNode _, IdentNode _, LiteralNode<?> _ -> true;
      case BaseNode member -> isLiteralOrReference(member.getBase());
      case BinaryNode sequence when sequence.isTokenType(TokenType.COMMARIGHT) ->
          isLiteralOrReference(sequence.getRhs());
      default -> false;
    };
  }

  private boolean returnsFunctionLiteral(Expression callee) {
    return switch (callee) {
      case FunctionNode function ->
          function.getVarDeclarationBlock().getLastStatement() instanceof ReturnNode last
              && last.getExpression() instanceof FunctionNode;
      case IdentNode name ->
          program.getBody().getStatements().stream()
              .anyMatch(
                  statement ->
                      statement instanceof VarNode node
                          && node.getName().getName().equals(name.getName())
                          && node.getInit() instanceof FunctionNode function
                          && returnsFunctionLiteral(function));
      default -> false;
    };
  }
}
