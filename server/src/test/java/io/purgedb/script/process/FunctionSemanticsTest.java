package io.purgedb.script.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.DatabaseException;
import io.purgedb.script.Script;
import io.purgedb.script.ScriptResult;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Source forms, helpers and arguments. {@code conformance/views.test.js} compares them too. */
class FunctionSemanticsTest {
  private static final String HELPER = "function getCode(doc) { return doc.code; }";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "function (doc) { emit(doc.code); }",
        "function map(doc) { emit(doc.code); }; // A comment; function () {}",
        "(function (doc) { emit(doc.code); });",
        "(doc) => { emit(doc.code); };",
        "async function (doc) { emit(doc.code); }",
        "function (doc) { emit(doc.code); }.bind(null)",
        "const NAME = 'code'; (doc) => emit(doc[NAME])",
        "HELPER doc => emit(getCode(doc))",
        "HELPER\n(function (doc) { emit(getCode(doc)); })",
        "HELPER;(function (doc) { emit(getCode(doc)); })",
        "function map(doc) { emit(getCode(doc)); } HELPER map;",
        "HELPER function (doc) { emit(getCode(doc)); }",
        "HELPER function map(doc) { emit(getCode(doc)); }",
        "function (doc) { emit(getCode(doc)); } HELPER",
        "doc => [doc].map(getCode).forEach((code) => emit(code)); HELPER",
        "function (doc) { emit(doc[name]); }; var name = 'code';",
        "name = 'code', function (doc) { emit(doc[name]); }",
        "function apply(map, doc) { map(doc); } function map(doc) { emit(doc.code); }",
        "function map(doc) { emit(doc[name]); } var name = 'code';",
        "function (doc) { emit(doc.code); } HELPER",
        "var map = function (doc) { emit(getCode(doc)); }; map; HELPER",
        "var map = function (doc) { emit(doc.code); }; map; HELPER",
        "var api = {map: (doc) => emit(getCode(doc))}; api.map; HELPER",
        "var api = {map: (doc) => emit(doc.code)}; api['map']; HELPER",
        "var api = {}; api.map = map; function map(doc) { emit(doc.code); }",
        "map.cache = {name: map.name}; function map(doc) { emit(doc.code); }",
        "(function () { return function (doc) { emit(doc.code); }; })()",
        "'use strict'; function map(doc) { try { undeclared = 1; } catch { emit(doc.code); } }",
        "/* 😀 */ class Row { #code = 7n; read() { return Number(this.#code); } }\r\n() => emit(new Row().read(), /;/.x ?? null)",
        "doc => emit(doc.code) || `;`",
        "doc => emit(doc.code) || 'text'",
        "doc => emit(doc.code) || `${doc}`;",
        "doc => emit(doc.code) || /;/",
        "HELPER if (true) { (function (doc) { emit(getCode(doc)); }) }",
        "HELPER try { (doc) => emit(getCode(doc)) } finally { getCode }",
        "HELPER;(function () { return (doc) => emit(getCode(doc)); })()",
        "HELPER; (doc) => emit(doc.code)",
        "function create(name) { return (doc) => emit(doc[name]); } create('code')",
        "var map = (doc) => emit(doc[name]); map; const {name} = {name: 'code'};",
        "var name; name = 'code';'text';(doc) => emit(doc[name])",
        "HELPER function map(doc) { emit(getCode(doc)); }; module.exports = map;",
        "HELPER function map(doc) { emit(getCode(doc)); }; exports = {map};",
        "HELPER function map(doc) { emit(getCode(doc)); }; var name = map.name;",
        "if (!String.x) { String.x = 1; } function map(doc) { emit(doc.code); }",
        "`${0}`, doc => emit(doc.code) // A comment"
      })
  void callsTheLastExpressionOfTheSource(String source) {
    assertThat(callMap(source.replace("HELPER", HELPER)).requireOutput())
        .asString(UTF_8)
        .isEqualTo("7\nnull\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "function map(doc) { emit(getCode(doc)); } HELPER",
        "var map = function (doc) { emit(getCode(doc)); }; HELPER",
        "HELPER; const map = (doc) => emit(getCode(doc));",
        "var api = {}; api.absent; HELPER",
        "HELPER 1",
        "HELPER; module.exports = (doc) => emit(doc.code);",
        "var map = (doc) => emit(read(doc)); HELPER; var api = {getCode}; var read = api.getCode;",
        "function create(name) { return (doc) => emit(doc[name]); }(String('code'))",
        "",
        "() => {"
      })
  void callsNoHelperInPlaceOfAMissingFunction(String source) {
    ScriptResult result = callMap(source.replace("HELPER", HELPER));

    assertThat(result.status()).isEqualTo(ScriptResult.Status.ABORTED);
    assertThat(result.output()).asString(UTF_8).contains("does not compile");
    assertThatThrownBy(result::requireOutput)
        .isInstanceOfSatisfying(
            DatabaseException.class,
            error -> assertThat(ScriptResult.isScriptError(error)).isFalse());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "var api = {}; api.read = (doc) => doc.code; function map(doc) { emit(api.read(doc)); }",
        "function visit(doc) { doc.parts?.forEach(map); } function map(doc) { emit(doc.code); visit(doc); }",
        "String.x || (String.x = function () {}); function map(doc) { emit(doc.code); }",
        "function Rules() {} Object.assign(Rules, {map: 1}); function map(doc) { emit(doc.code); }",
        "var a, b; a = 1, b = function () {}; function map(doc) { emit(doc.code); }",
        "(function () { return (doc) => emit(getCode(doc)); })(); HELPER",
        "map = function (doc) { emit(getCode(doc)); }; HELPER",
        "var api = {}; api.map = (doc) => emit(getCode(doc)); HELPER",
        "const map = (doc) => emit(getCode(doc)); map.bind(null); HELPER",
        "const wrap = (read) => (doc) => emit(read(doc)); map = wrap(getCode); HELPER",
        "var api = {}; api.visit = (doc) => doc.parts?.forEach(map); function map(doc) { emit(doc.code); api.visit(doc); }",
        "var api = {}; HELPER function map(doc) { emit(getCode(doc)); }; api.map = map; api.read = getCode",
        "function (doc) { emit(read(doc)); }; read = (doc) => doc.code"
      })
  void refusesAnAmbiguousSource(String source) {
    ScriptResult result = callMap(source.replace("HELPER", HELPER));

    assertThat(result.status()).isEqualTo(ScriptResult.Status.ABORTED);
    assertThat(result.output()).asString(UTF_8).contains("does not compile", "ambiguous");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "String.x || (String.x = function () {}); function validate(doc) BODY",
        "var api = {}; api.clear = (doc) => { delete doc.bad; }; function validate(doc) BODY",
        "function validate(doc) BODY; validate.describe = function () {};",
        "var isActive = true; validate = function (doc) { if (isActive) BODY }; function stop(doc) { isActive = doc.bad = false; }",
        "(function () { return function (doc) BODY; })(); function isValid(doc) { return !doc.bad; }"
      })
  void storedAmbiguousValidationAdmitsOnlyWhatBothFunctionsAdmit(String source) {
    String program = source.replace("BODY", "{ if (doc.bad) throw {forbidden: 'invalid'}; }");

    List<ScriptResult.Status> statuses =
        Stream.of("", "[{}]", "[{\"bad\":true}]")
            .map(input -> callScript(Script.Kind.VALIDATION, program, input).status())
            .toList();

    assertThat(statuses).startsWith(ScriptResult.Status.ABORTED, ScriptResult.Status.RETURNED);
    assertThat(statuses.getLast()).isNotEqualTo(ScriptResult.Status.RETURNED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [sum({a: 1, b: 2}), sum(null), sum(doc.absent), sum(doc.list)]                | [3,0,0,3]
          new Intl.DateTimeFormat('en', {year: 'numeric'}).format()                     | "1970"
          new Intl.DateTimeFormat('en', {year: 'numeric'}).formatToParts()[0].value     | "1970"
          [1e12].map(new Intl.DateTimeFormat('en', {year: 'numeric'}).format)           | ["2001"]
          """)
  void computesTheSameKeyOnEveryCopy(String expression, String expectedKey) {
    assertThat(callMap("function (doc) { emit(" + expression + "); }").requireOutput())
        .asString(UTF_8)
        .isEqualTo(expectedKey + "\nnull\n");
  }

  @Test
  void blamesNoCallForTheMemoryOfEarlierOnes() {
    // Only a promise job can leave memory in an idle context.
    String source = "() => { emit(INDEX); Promise.resolve().then(() => emit('x'.repeat(3e7))); }";

    for (int index = 0; index < 16; index++) {
      assertThat(callMap(source.replace("INDEX", Integer.toString(index))).requireOutput())
          .isNotEmpty();
    }
  }

  private static ScriptResult callMap(String source) {
    return callScript(Script.Kind.MAP, source, "[{\"code\":7,\"list\":[2,1]}]");
  }

  private static ScriptResult callScript(Script.Kind kind, String source, String input) {
    return ScriptProcessPool.INSTANCE
        .callPrefix(new Script(1, kind, source, Script.NO_MODULES), List.of(input.getBytes(UTF_8)))
        .getFirst();
  }
}
