# X220: a helper runs in place of a validation that a call or a block yields

**Found by** an independent test of [the fix of X130](X130-helper-replaces-assigned-validation.md), run by a model.

**Symptom.** `(function () { return function (doc) {…}; })(); function isValid(doc) {…}` admitted every write, as did a function inside `if` or `try` after its helper. CouchDB enforces both.

**Cause.** CouchDB calls the value of the program, and release 0.5.0 called the last top-level function. Where they differ, `EntryDeclaration` guessed from the names that each used.
No guess can be right: `a = function …; function b …` is a validation with its helper in either order.

**Fix.** `listCandidates` in `runtime.js` runs the source and collects its candidates. A source with two does not compile.

| Candidate | When |
|---|---|
| The value of the last expression statement that ran, at any depth | Always. It is CouchDB's function |
| The value of an explicit statement, which has no other purpose: a literal, a reference, or after the declarations a call that returns a function literal | Always |
| The last declaration | Without an explicit statement. If it is the only candidate, no other function or call may use it, and no function may follow it |

A stored validation with two candidates calls both, so that an upgrade stops no valid write. A refusal by 0.5.0's function is answered as before, and one by the other with 500 and the ambiguity.

**Rejected.** Deciding by use fails for `api.validate = validate; api.isValid = isValid`. Accepting new validations with two candidates would refuse every write if the helper throws, as `forbid(reason)` does.

**Comparison.** 918 generated validations ran on the query server of CouchDB 3.3.1, on 0.5.0 and on this build. None that either of the former enforces admits an invalid document.
Of the 378 that CouchDB enforces, 64 are refused, and 0.5.0 ran the wrong function in each. Of the 124 that 0.5.0 enforces, 57 are refused as new design documents, and CouchDB enforces none of those.
65 still run a function that is no validation, the same one as CouchDB or 0.5.0: they end with the assignment of a helper and declare no function, or with the declaration of an unused one.

**Cost.** An ambiguous map, reduce or filter function answers 500, also if 0.5.0 stored it. So does `function create(limit) {…}(1)`, which CouchDB refuses. A stored ambiguous validation runs twice.

**Tests.** `FunctionSemanticsTest`, and the generated sources of `conformance/views.test.js`.
