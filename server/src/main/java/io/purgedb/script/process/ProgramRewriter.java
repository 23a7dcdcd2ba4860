package io.purgedb.script.process;

import com.oracle.js.parser.ErrorManager;
import com.oracle.js.parser.Parser;
import com.oracle.js.parser.ParserException;
import com.oracle.js.parser.ScriptEnvironment;
import com.oracle.js.parser.Source;
import com.oracle.js.parser.Token;
import com.oracle.js.parser.ir.ExpressionStatement;
import com.oracle.js.parser.ir.FunctionNode;
import com.oracle.js.parser.ir.Statement;
import com.oracle.truffle.js.runtime.JSConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Converts the source of a {@code Script} into the body of a function that returns its function. As
 * in CouchDB, a source is a program whose last expression has that value, and a statement may be a
 * function without a name.
 */
final class ProgramRewriter {
  private static final String RESULT_NAME = "$completionValue";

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

  private ProgramRewriter() {}

  static String createFactoryBody(String source) {
    FunctionNode program;
    try {
      program =
          new Parser(
                  SYNTAX, Source.sourceFor("source", source), new ErrorManager.ThrowErrorManager())
              .parse();
    } catch (ParserException | StackOverflowError _) {
      // The engine reports the error, unless the source is valid as an expression.
      return "return (" + source + "\n)";
    }
    List<Statement> statements = new ArrayList<>(program.getBody().getStatements());
    statements.sort(Comparator.comparingInt(Statement::getFinish));
    ExpressionStatement last = null;
    for (Statement statement : statements) {
      if (statement instanceof ExpressionStatement expression) {
        last = expression;
      }
    }
    EntryDeclaration entry = EntryDeclaration.findEntry(statements);
    String declaredName = entry == null ? null : entry.getName();
    String body =
        last == null || (entry != null && entry.isPreparedBy(last))
            ? source
            : assignResult(source, last);
    return "%s\n;var %2$s; return typeof %2$s === 'function' ? %2$s : %3$s"
        .formatted(body, RESULT_NAME, declaredName);
  }

  private static String assignResult(String source, ExpressionStatement statement) {
    int start = Token.descPosition(Token.withDelimiter(statement.getToken()));
    int end = statement.getFinish();
    // A statement's range includes its semicolon, but not a final quote.
    if (end < source.length() && "'\"`".indexOf(source.charAt(end)) >= 0) {
      end++;
    } else if (source.charAt(end - 1) == ';') {
      end--;
    }
    String expression = source.substring(start, end);
    // A directive such as 'use strict' must remain a statement.
    return expression.matches("'[^']*'|\"[^\"]*\"")
        ? source
        : "%s;%s = (%s);%s"
            .formatted(source.substring(0, start), RESULT_NAME, expression, source.substring(end));
  }
}
