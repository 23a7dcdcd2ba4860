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
| Only helpers, or an error while the source runs | 400 | The fallback below |
| Two, or one and an unused rival | 400, ambiguous | 0.5.0's function runs, and a write must pass the other candidate too |

A validation is ambiguous even if one of two functions that can throw uses the other, because it may catch the exception.

**Comparison.** 792 generated validations, each with one helper, ran on the query server of CouchDB 3.3.1, on the runtime of 0.5.0 and on this build.
Every source that is accepted as new refuses the invalid document and admits the valid one. So do all 108 that 0.5.0 enforces, if they are stored; 30 of those are refused as new.
Of the 426 that CouchDB enforces, about 60 are refused as new. Each has a second function that throws.

**Fallback.** Sources that 0.5.0 ran still answered 500: one whose function other code uses, one with a later statement that throws, and `function create(limit) {…}(1)`.
One rule now covers them: a stored source that does not compile is evaluated by 0.5.0's own algorithm, or else as in CouchDB. That function may be a helper ([Q11](Q11-helper-runs-in-place-of-function.md)),
so `FallbackProgram` makes a write pass each function that could be the validation in its place. A `TypeError` of such a function refuses nothing, because `validateAll(documents)` takes other arguments.
The fallback is withheld only where the function that emits or throws would not run. A new map function is now accepted beside a helper that calls it and does not emit.

**Second comparison.** 1,584 generated validations, half of them with a trailing call, ran on the same three runtimes. Stored, 446 of the 460 that 0.5.0 enforces refuse the invalid document and admit the valid one, as do 380 of the 418 that CouchDB enforces.
Four of the others run in 0.5.0 only because it read `function id(x) {…} (function …)` as a call, and end with a statement that throws. The rest have a form of the table below.

**No fix is possible** for sources that differ only in their names, and whose meanings differ:

| Source | Meanings | Choice |
|---|---|---|
| `function a(…) {…} function b(…) {…}`, both throw, neither is used | Either is the validation, and the other is dead code | `b` runs, as 0.5.0 documents. CouchDB refuses the source |
| `a = function …; function b(…) {…}`, both throw, neither is used | CouchDB runs `a`, and 0.5.0 runs `b` | A write must pass both, so dead code can fail a valid write with 500 |
| The same, and `b` calls `a` | The same | `b` runs, which admits too much if it only wraps the validation `a` |

Each is refused in a new design document, with the advice to end it with the function's name.

**Directive comments.** An independent test, run by a model, found that `//# sourceMappingURL=…` broke a function: the parser counts such a comment as part of the preceding statement.
`ProgramRewriter` now parses a copy in which it is an ordinary comment.

**Parameters of arrow functions.** A further independent test, run by a model, found that `const keys = (map) => …` counted as a use of `map`: the parser's `Scope.inFunction` is false in a top-level arrow function.
Every scope below the global one now counts as local.

**Cost.** A validation with an unused function that throws needs its name at the end when its design document is written again. So does `function create(limit) {…}(1)`, which CouchDB refuses.
A source that takes the fallback is evaluated up to three times for each call, and again for each further function.

**Tests.** `FunctionSemanticsTest` and the generated sources of `conformance/views.test.js`.
