package io.purgedb.script.process;

import com.oracle.js.parser.ir.Statement;
import io.purgedb.script.Script;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Guards the fallback of {@code runtime.js}, which runs a stored source that does not compile as
 * release 0.5.0 did: its last top-level function is the entry, and no later statement runs. Without
 * such a function, the entry is the value of the source, as in CouchDB.
 *
 * <p>That function may be a helper. So a write must also pass each function that could be the
 * validation in its place, and there is no fallback if the effect of the source would be lost.
 */
final class FallbackProgram {
  static final String UNGUARDED_BODY = "return []";

  private static final Pattern REFERENCE = Pattern.compile("(?!this\\.|prototype\\.)[^*]+");

  private FallbackProgram() {}

  /**
   * Returns the body of a function that returns those other functions, or null for no fallback.
   *
   * @param entry the top-level statement that yields or declares the entry
   * @param wholeProgram the statements of the source, in a form that the engine accepts
   */
  static String createBody(
      Script.Kind kind, Statement entry, UsageGraph usage, String wholeProgram) {
    List<Statement> rivals = usage.listPossibleEntries(entry);
    boolean needsRival = !rivals.isEmpty() && !usage.mayHaveEffect(entry);
    if (usage.hasAnonymousRival(entry) || (needsRival && kind != Script.Kind.VALIDATION)) {
      return "return null";
    }
    if (rivals.isEmpty() || kind != Script.Kind.VALIDATION) {
      return UNGUARDED_BODY;
    }
    List<String> references =
        rivals.stream()
            .flatMap(rival -> new NodeSummary(rival).getDefinedKeys().stream())
            .filter(REFERENCE.asMatchPredicate())
            .sorted()
            .toList();
    return """
        let $rivals = [];
        try {
          $rivals = (function () {%s
          ;return [%s]})().filter((value) => typeof value === 'function');
        } catch {}
        return %b && $rivals.length === 0 ? null : $rivals"""
        .formatted(wholeProgram, String.join(",", references), needsRival);
  }
}
