package io.purgedb.script.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.script.Script;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptEngineTest {
  private static final ScriptEngine ENGINE = new ScriptEngine();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for (index in doc.codes) { code = doc.codes[index]; }",
        "sum = 0; log = 1",
        "'a-b'.replace(/(a)/g, '$1').split(/-/).map(String).sort().join().match(/a/)",
        "new Date(doc.codes[0]).toISOString(); Date.parse('2020-01-01'); new Date().toLocaleString()",
        "try { doc.missing.value } catch (error) { error.stack }",
        "class Row {}; [...new Set(new Map([[1, new Row()]]).keys())]; [...(function* () {})()]",
        "Object.prototype.hasOwnProperty.call(doc, Object.name); Math.max.bind(null).apply(null, [1])",
        "'a'.localeCompare('b'); (1.5).toFixed(1); parseInt('1'); require('lib'); console.log(doc)"
      })
  void reusesTheContextAfterOrdinaryStatements(String statements) {
    int expectedCount = ENGINE.getContextCount() + 1;
    Script script =
        new Script(
            1,
            Script.Kind.MAP,
            "function (doc) { " + statements + "; emit(1); }",
            "{\"lib\":\"exports.value = 1\"}");

    for (int callIndex = 0; callIndex < 3; callIndex++) {
      assertThat(
              ENGINE.getFunction(script).apply("[{\"codes\":[1]}]".getBytes(UTF_8)).requireOutput())
          .isNotEmpty();
      assertThat(ENGINE.getContextCount()).isEqualTo(expectedCount);
    }
  }
}
