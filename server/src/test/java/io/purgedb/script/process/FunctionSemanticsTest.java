package io.purgedb.script.process;

import static io.purgedb.script.ScriptResult.Status.ABORTED;
import static io.purgedb.script.ScriptResult.Status.RETURNED;
import static io.purgedb.script.ScriptResult.Status.THROWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.DatabaseException;
import io.purgedb.script.Script;
import io.purgedb.script.ScriptResult;
import io.purgedb.testing.KnownBugs;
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
        "function (doc) { emit(doc.code); }\n//# sourceMappingURL=app.js.map",
        "var name; name = 'code'; //@ sourceURL=app.js\n(doc) => emit(doc[name]); //# end",
        "doc => emit(doc.code + '//# '.indexOf('#') - 2)",
        "`${0}`, doc => emit(doc.code) // A comment"
      })
  void callsTheLastExpressionOfTheSource(String source) {
    assertThat(callScript(Script.Kind.MAP, source.replace("HELPER", HELPER), "").requireOutput())
        .isEmpty();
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
        "HELPER 1",
        "HELPER; module.exports = (doc) => emit(doc.code);",
        "var map = (doc) => emit(read(doc)); HELPER; var api = {getCode}; var read = api.getCode;",
        "HELPER; var lib = require('absent'); (doc) => emit(doc.code)",
        "",
        "() => {"
      })
  void callsNoHelperInPlaceOfAMissingFunction(String source) {
    ScriptResult result = callMap(source.replace("HELPER", HELPER));

    assertThat(result.status()).isEqualTo(ABORTED);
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
        "String.x || (String.x = function () {}); function map(doc) { emit(doc.code); }",
        "function Rules() {} Object.assign(Rules, {map: 1}); function map(doc) { emit(doc.code); }",
        "var a, b; a = 1, b = function () {}; function map(doc) { emit(doc.code); }",
        "add = (key) => emit(key); function map(doc) { add(doc.code); }",
        "Array.prototype.add = function () { emit(this[0]); }; function map(doc) { [doc.code].add(); }",
        "var api = {a(key) { this.b(key); }}; api.b = (key) => emit(key); function map(doc) { api.a(doc.code); }",
        "function map(doc) { emit(read(doc)); }; var read = (doc) => doc.code;",
        "function test() { map({}); } function map(doc) { emit(doc.code); }",
        "function visit(doc) { doc.parts?.forEach(map); } function map(doc) { emit(doc.code); visit(doc); }",
        "const keys = (map) => Object.keys(map); function map(doc) { emit(doc.code); }",
        "const keys = map => Object.keys(map); function map(doc) { emit(doc.code); }",
        "const keys = ({map}, ...emit) => map.keys(emit); function map(doc) { emit(doc.code); }",
        "const keys = (map = {}) => () => Object.keys(map); function map(doc) { emit(doc.code); }",
        "function addKey(key) { emit(key); } function map(doc) { emit(doc.code); }",
        "(function () { return (doc) => emit(getCode(doc)); })(); HELPER",
        "(function () { return (doc) => emit(doc.code); })(); HELPER",
        "map = function (doc) { emit(getCode(doc)); }; HELPER",
        "map = (doc) => add(doc.code); function add(key) { emit(key); }",
        "var api = {}; api.map = (doc) => emit(getCode(doc)); HELPER",
        "const map = (doc) => emit(getCode(doc)); map.bind(null); HELPER",
        "const wrap = (read) => (doc) => emit(read(doc)); map = wrap(getCode); HELPER",
        "var api = {}; HELPER function map(doc) { emit(getCode(doc)); }; api.map = map; api.read = getCode",
        "function (doc) { emit(read(doc)); }; read = (doc) => doc.code"
      })
  void callsTheCandidateThatIsNoHelper(String source) {
    String program = source.replace("HELPER", HELPER);

    assertThat(callScript(Script.Kind.MAP, program, "").requireOutput()).isEmpty();
    assertThat(callMap(program).requireOutput()).asString(UTF_8).isEqualTo("7\nnull\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "add = (key) => emit(key); function map(doc) { emit(doc.code); }",
        "function map(doc) { emit(doc.code); }; var add = (key) => emit(key);",
        "function (key) { emit(key); }; function (doc) { emit(doc.code); }",
        "var api = {}; api.visit = (doc) => doc.parts?.forEach(map); function map(doc) { emit(doc.code); api.visit(doc); }"
      })
  void ambiguousSourceIsRefusedButRunsAsBeforeIfItIsStored(String source) {
    assertAmbiguous(callScript(Script.Kind.MAP, source, ""));
    assertThat(callMap(source).requireOutput()).asString(UTF_8).isEqualTo("7\nnull\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "unused = function () { return false; }; function filter(doc) { return doc.code; }",
        "read = (value) => value === 7; function filter(doc) { return read(doc.code); }",
        "filter = (doc) => read(doc.code); function read(value) { return value === 7; }"
      })
  void storedFilterWithTwoCandidatesRuns(String source) {
    assertThat(callScript(Script.Kind.FILTER, source, "[{\"code\":7}]").requireOutput())
        .asString(UTF_8)
        .isEqualTo("true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "String.x || (String.x = function () { this.absent(); }); function validate(doc) BODY",
        "var api = {}; api.clear = (doc) => { delete doc.bad; }; function validate(doc) BODY",
        "function validate(doc) BODY; validate.describe = function () {};",
        "var isActive = true; validate = function (doc) { if (isActive) BODY }; function stop(doc) { isActive = doc.bad = false; }",
        "(function () { return function (doc) BODY; })(); function isValid(doc) { return !doc.bad; }",
        "function validate(doc) BODY; validate.test = function () { validate({}); };",
        "validate = function (doc) BODY; function describe() { return validate.name; }",
        "var api = {}; Object.assign(api, {check(doc) BODY}); api.validate = function (doc) { api.check(doc); }",
        "var rules = []; rules.push(function (doc) BODY); function validate(doc) { rules.forEach((rule) => rule(doc)); }",
        "(function (root) { root.lib = {check(doc) BODY}; })(globalThis); function validate(doc) { lib.check(doc); }"
      })
  void enforcesTheValidationAndNotItsHelper(String source) {
    assertThat(listValidationStatuses(source)).containsExactly(RETURNED, RETURNED, THROWN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "var api = {validate(doc) BODY}; function isValid(doc) { return !doc.bad; }",
        "function check(value) { if (!value) throw 1; }; require('absent'); (doc) => BODY",
        "(function (doc) BODY); function isValid(doc) { return !doc.bad; }; undefinedFunction();",
        "function validate(doc) BODY function isValid(doc) { return !doc.bad; }; undefinedFunction();"
      })
  void admitsNoWriteIfTheOnlyCandidateIsAHelper(String source) {
    assertThat(listValidationStatuses(source)).containsExactly(ABORTED, ABORTED, ABORTED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "forbid = function () { throw {forbidden: 'x'}; }; function validate(doc) { if (doc.bad) forbid(); }",
        "forbid = function () { throw {forbidden: 'x'}; }; function validate(doc) BODY",
        "var rules = {}; rules.a = function (doc) BODY; function validate(doc) { for (var name in rules) rules[name](doc); }",
        "function validate(doc) BODY; isValid = function (doc) { try { validate(doc); } catch {} };"
      })
  void validationWithTwoCandidatesThatThrowIsRefusedButEnforcedIfItIsStored(String source) {
    assertThat(listValidationStatuses(source)).containsExactly(ABORTED, RETURNED, THROWN);
  }

  @Test
  void storedAmbiguousValidationAdmitsOnlyWhatBothFunctionsAdmit() {
    String other = "(doc) { delete doc.bad; if (!doc) throw 1; }";

    assertThat(
            listValidationStatuses("other = function " + other + "; function validate(doc) BODY"))
        .containsExactly(ABORTED, RETURNED, THROWN);
    assertThat(listValidationStatuses("validate = function (doc) BODY; function other" + other))
        .containsExactly(ABORTED, RETURNED, ABORTED);
  }

  @Test
  void refusesANewValidationWithTwoUnusedFunctionsThatThrow() {
    String check = "function check(value) { if (!value) throw {forbidden: 'x'}; }";

    assertThat(listValidationStatuses("function validate(doc) BODY " + check)).startsWith(ABORTED);
    assertThat(
            listValidationStatuses(
                "var validate = function (doc) BODY; validate.bind(null); f = (doc) => 1"))
        .startsWith(ABORTED);
    assertThat(listValidationStatuses(check + " function validate(doc) BODY"))
        .containsExactly(ABORTED, RETURNED, THROWN);
    assertThat(listValidationStatuses(check + " function (doc) BODY"))
        .containsExactly(RETURNED, RETURNED, THROWN);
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

  @Test
  void expectedFailureStoredValidationIsEnforcedBeforeAnUnusedHelperThatThrows() {
    List<ScriptResult.Status> statuses =
        listValidationStatuses(
            "function validate(doc) BODY function check(value) { if (!value) throw 1; }");

    KnownBugs.expectFailure("X220", () -> assertThat(statuses.getLast()).isNotEqualTo(RETURNED));
  }

  @Test
  void sourceWithOnlyAHelperIsRefusedButEmitsNothingIfItIsStored() {
    String source = "var api = {}; api.absent; " + HELPER;

    assertThat(callScript(Script.Kind.MAP, source, "").status()).isEqualTo(ABORTED);
    assertThat(callMap(source).requireOutput()).isEmpty();
  }

  /** Nothing but its position tells the validation from an unused function that throws. */
  @Test
  void storedValidationIgnoresAnUnusedPredecessor() {
    assertThat(
            listValidationStatuses(
                "function former(doc) { if (!doc.old) throw 1; } function validate(doc) BODY"))
        .containsExactly(ABORTED, RETURNED, THROWN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "function validate(doc) BODY\nvalidate({});",
        "validate = function (doc) BODY; isValid = function (doc) { return !doc.bad; }",
        "var api = {}; api.validate = function (doc) { api.check(!doc.bad); }; api.check = function (value) { if (!value) throw {forbidden: 'x'}; }",
        "var validateAll = (docs) => docs.forEach(validate); validate = function (doc) BODY",
        "function validateAll(docs) { docs.forEach(validate); } function validate(doc) BODY; undefinedFunction();",
        "function validate(doc) BODY; validate({bad: true});",
        "function (doc) BODY; undefinedFunction();",
        "function (doc) BODY; function isValid(doc) { return !doc.bad; }; undefinedFunction();",
        "function create(name) { return function (doc) BODY; }('bad')",
        "function validateAll(docs) { docs.forEach(validate); } function validate(doc) BODY",
        "var api = {onWrite: (doc) => validate(doc)}; function validate(doc) BODY",
        "function former(doc) { if (!doc.old) throw 1; } function validate(doc) BODY; validate({});",
        "function validate(doc) BODY function isValid(doc) { return !doc.bad; }",
        "'use strict'; var validate = function (doc) BODY; function isValid(doc) { return !doc.bad; }",
        "function validate(doc) { check(!doc.bad); } function check(value) { if (!value) throw {forbidden: 'x'}; }",
        "function check(value) { if (!value) throw {forbidden: 'x'}; }; const validate = (doc) => check(!doc.bad);"
      })
  void storedValidationThatDoesNotCompileRunsAsBeforeAndIsEnforced(String source) {
    assertThat(listValidationStatuses(source)).containsExactly(ABORTED, RETURNED, THROWN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "function mapAll(docs) { docs.forEach(map); } function map(doc) { emit(doc.code); }",
        "HELPER /* 😀 function */ function map(doc) { emit(getCode(doc)); }\nmap({code: 1}); // End",
        "function (doc) { emit(doc.code); }; undefinedFunction();",
        "var index = 0; while (index++ < 2) index; function map(doc) { emit(doc.code); }",
        "const list = new Array(2)\n{ let a; list.fill(a); } function map(doc) { emit(doc.code); }",
        "function create(name) { return (doc) => emit(doc[name]); }(String('code'))"
      })
  void storedMapThatDoesNotCompileRunsAsBefore(String source) {
    String program = source.replace("HELPER", HELPER);

    assertThat(callScript(Script.Kind.MAP, program, "").status()).isEqualTo(ABORTED);
    assertThat(callMap(program).requireOutput()).asString(UTF_8).isEqualTo("7\nnull\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FILTER | function any(docs) { return docs.some(test); } function test(doc) { return doc.code; } | [{"code":7}] | true
          REDUCE | function total(values) { return add(0, values); } function add(keys, values) { return sum(values); } | [null,[3,4]] | 7
          """)
  void storedFunctionThatOtherCodeUsesRunsAsBefore(
      Script.Kind kind, String source, String input, String expectedOutput) {
    assertThat(callScript(kind, source, input).requireOutput())
        .asString(UTF_8)
        .isEqualTo(expectedOutput);
  }

  private static void assertAmbiguous(ScriptResult result) {
    assertThat(result.status()).isEqualTo(ABORTED);
    assertThat(result.output()).asString(UTF_8).contains("does not compile", "ambiguous");
  }

  /** Returns the status of the compilation, of a valid write and of an invalid one. */
  private static List<ScriptResult.Status> listValidationStatuses(String source) {
    String program = source.replace("BODY", "{ if (doc.bad) throw {forbidden: 'invalid'}; }");
    return Stream.of("", "[{}]", "[{\"bad\":true}]")
        .map(input -> callScript(Script.Kind.VALIDATION, program, input).status())
        .toList();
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
