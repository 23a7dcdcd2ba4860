# X220: a helper runs in place of a validation that a call or a block yields

**Found by** an independent test of [the fix of X130](X130-helper-replaces-assigned-validation.md), run by a model.

**Symptom.** `(function () { return function (doc) {…}; })(); function isValid(doc) {…}` admitted every write, as did a function inside `if` or `try` after its helper. CouchDB enforces both.

**Cause.** CouchDB calls the value of the program, and release 0.5.0 called the last top-level function. Where they differ, `EntryDeclaration` guessed from the names that each used.
No guess can be right: `a = function …; function b …` is a validation with its helper in either order.

**First fix.** Any source with two candidates stopped compiling. A stored view that 0.5.0 ran then answered 500, a stored validation whose second candidate was `forbid(reason)` refused every write,
and a source whose only candidate was a helper still admitted every write.

**Fix.** `runtime.js` runs the source and collects the candidates: its value, any explicit statement (a literal, a reference, or a call that returns a literal), and without one the last declaration.
`UsageGraph` tells which top-level statement uses which, and which can emit or throw. A candidate is a helper if other code uses it, or if it lacks that effect and another function has it.

| What remains | New design document | Stored one |
|---|---|---|
| One function | Runs | Runs |
| Only helpers | 400 | 500 |
| Two, or one and an unused rival | 400, ambiguous | 0.5.0's function runs, and a write must pass the other candidate too |

A validation is ambiguous even if one of two functions that can throw uses the other, because it may catch the exception.

**Comparison.** 792 generated validations, each with one helper, ran on the query server of CouchDB 3.3.1, on the runtime of 0.5.0 and on this build.
Every source that is accepted as new refuses the invalid document and admits the valid one. So do all 108 that 0.5.0 enforces, if they are stored; 30 of those are refused as new.
Of the 426 that CouchDB enforces, about 60 are refused as new. Each has a second function that throws.

**Open.** 21 admit an invalid document if they are stored, and neither reference enforces them: the source ends with an unused helper that throws conditionally, as in `function validate(doc) {…} function check(value) {…}`.
With the two names exchanged, that is a validation which works and has dead code before it. Running both would stop such a database's writes at the upgrade, so only the author can decide.

A stored validation that other code uses, as in `function validate(doc) {…} validate({});` or after an unused `validateAll`, answers 500 although 0.5.0 ran it. It has the form of a helper whose
caller is the validation, and running such a helper admits every write ([Q11](Q11-helper-runs-in-place-of-function.md)).

**Parameters of arrow functions.** A further independent test, run by a model, found that `const keys = (map) => …` counted as a use of `map`: the parser's `Scope.inFunction` is false in a top-level arrow function.
Every scope below the global one now counts as local.

**Cost.** A validation with an unused function that throws needs its name at the end when its design document is written again. So does `function create(limit) {…}(1)`, which CouchDB refuses.
A stored map function that an unused function with a parameter calls counts as its helper. A new one that calls a helper which calls it is refused as ambiguous.

**Tests.** `FunctionSemanticsTest`, with three expected failures, and the generated sources of `conformance/views.test.js`.
