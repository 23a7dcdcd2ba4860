package io.purgedb.script.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.script.Script;
import io.purgedb.script.ScriptResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptProcessPoolTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      while (true) { try { for (;;); } catch (error) {} } | CPU time
      var kept = []; for (;;) { try { kept.push(new Float64Array(1e6)); } catch (error) {} } | memory
      for (var index = 0; index <= 1e4; index++) emit() | rows
      emit('x'.repeat(2e6)) | bytes
      emit(1); (function recurse() { recurse(); })() | stack
      var depth = 0; try { (function recurse() { depth++; recurse(); })(); } catch { emit(depth); } | stack
      emit((function recurse(depth) { try { depth = recurse(depth + 1); } finally { return depth; } })(0)) | stack
      var depth = 0; (async function recurse() { depth++; recurse(); })(); emit(depth) | stack
      """)
  void abortsOnlyTheCallThatExceedsALimit(String statement, String expectedReason) {
    Script script = createMap("if (doc.isHostile) { " + statement + " } emit(1)");
    List<ScriptResult> results = new ArrayList<>();
    List<byte[]> inputs =
        Stream.of("[{}]", "[{\"isHostile\":true}]", "[{}]")
            .map(text -> text.getBytes(UTF_8))
            .toList();
    while (results.size() < inputs.size()) {
      results.addAll(
          ScriptProcessPool.INSTANCE.callPrefix(
              script, inputs.subList(results.size(), inputs.size())));
    }

    assertThat(results)
        .extracting(ScriptResult::status)
        .containsExactly(
            ScriptResult.Status.RETURNED,
            ScriptResult.Status.ABORTED,
            ScriptResult.Status.RETURNED);
    assertThat(new String(results.get(1).output(), UTF_8)).contains(expectedReason);
  }

  @Test
  void exposesNoHostObject() {
    assertThat(
            callTwice(
                "emit(['Java', 'java', 'Packages', 'Polyglot', 'load', 'read', 'quit', 'process'].filter(name => name in globalThis)); print('x'); console.log('x')"))
        .containsOnly("[]\nnull\n");
  }

  @Test
  void keepsNoVariableBetweenDocumentsAndFixesTheClock() {
    assertThat(
            callTwice(
                "emit(typeof previous, [sum([1]), Date.now(), +new Date(), Math.random()]); previous = doc; sum = 5"))
        .containsOnly("\"undefined\"\n[1,0,0,0.5]\n");
  }

  @Test
  void keepsNoRegularExpressionMatchBetweenDocuments() {
    List<String> outputs = callTwice("emit(RegExp.$1); /(z+)/.exec('zzz')");
    assertThat(outputs.getLast()).doesNotContain("zzz");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "isArray",
        "toJSON",
        "require",
        "JSON",
        "Math.max",
        "Math[0]",
        "Math.max.previous",
        "emit.previous",
        "(emit.prototype ?? {}).previous",
        "Date.previous",
        "RegExp.input",
        "Intl.Collator.prototype.previous",
        "Error.stackTraceLimit",
        "Object.prototype.previous",
        "Object.prototype[7]",
        "Array.prototype[7]",
        "Object.getPrototypeOf([].values()).previous",
        "Object.getPrototypeOf(function* () {}).previous",
        "Object.getOwnPropertyDescriptor(Map.prototype, 'size').get.previous",
        "outer.previous",
        "outer.prototype.previous",
        "require('lib').factory.previous"
      })
  void keepsNoAssignedValueBetweenDocuments(String target) {
    assertIndependentCalls("emit(String(%s)); %s = 'secret'".formatted(target, target));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "emit(1); emit = null",
        "emit(1); Promise.resolve().then(() => emit('secret'))",
        "emit(typeof late); Promise.resolve().then(() => { late = 1; })",
        "emit(typeof hidden); Object.defineProperty(globalThis, 'hidden', {value: 1})",
        "emit(Math.min.name); Object.defineProperty(Math.min, 'name', {value: 'secret'})",
        "emit(Math.previous); Object.setPrototypeOf(Math, {previous: 1})",
        "emit(typeof [].map); delete Array.prototype.map",
        "count = 1; emit(count); Object.preventExtensions(globalThis)",
        "emit(Object.isExtensible(Math)); Object.preventExtensions(Math)",
        "emit(Array.prototype.length++)",
        "var count = 0; String.prototype.next ??= () => ++count; emit(''.next())"
      })
  void keepsNoSideEffectBetweenDocuments(String statements) {
    assertIndependentCalls(statements);
  }

  private static void assertIndependentCalls(String statements) {
    List<String> outputs =
        callTwice(
            new Script(
                1,
                Script.Kind.MAP,
                "var outer = arguments.callee; function (doc) { " + statements + " }",
                "{\"lib\":\"exports.factory = arguments.callee\"}"));
    assertThat(outputs.getLast()).isNotEmpty().isEqualTo(outputs.getFirst());
  }

  @Test
  void sharesNoBuiltInObjectBetweenDatabases() {
    String source = "function (doc) { emit(Object.secret); Object.secret = 1; }";
    for (long databaseId : List.of(71L, 72L)) {
      Script script = new Script(databaseId, Script.Kind.MAP, source, Script.NO_MODULES);
      assertThat(
              ScriptProcessPool.INSTANCE
                  .callAll(script, List.of("[{}]".getBytes(UTF_8)))
                  .getFirst())
          .asString(UTF_8)
          .isEqualTo("null\nnull\n");
    }
  }

  @Test
  void treatsAnyOtherRangeErrorAsAnException() {
    assertThat(callTwice("emit(1); new Array(-1)")).containsOnly("");
  }

  private static List<String> callTwice(String statements) {
    return callTwice(createMap(statements));
  }

  private static List<String> callTwice(Script script) {
    return ScriptProcessPool.INSTANCE
        .callAll(script, Collections.nCopies(2, "[{}]".getBytes(UTF_8)))
        .stream()
        .map(output -> new String(output, UTF_8))
        .toList();
  }

  private static Script createMap(String statements) {
    return new Script(
        1, Script.Kind.MAP, "function (doc) { " + statements + " }", Script.NO_MODULES);
  }
}
