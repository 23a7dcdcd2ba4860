# Q11: a helper function runs in place of the validation or map function

**Found by** an independent test, run by a model.

**Symptom.** With a helper before an arrow or parenthesized function, a validation admitted every write and a view had no rows. A final semicolon after such a function did not compile (M19).

**Cause.** `runtime.js` searched the source for its last `function` keyword.

**Fix.** `ProgramRewriter` parses the source with GraalJS's parser, and takes the value of its last expression, as CouchDB does. A final named declaration, which CouchDB refuses and release 0.5.0 ran, still counts unless the source calls it. Evaluating the text with `eval` needs no parser, but would parse it for each call.

**Test.** `FunctionSemanticsTest.callsTheLastExpressionOfTheSource` and `callsNoHelperInPlaceOfAMissingFunction`; `conformance/views.test.js`.

**Cost.** `ViewAnalyzer.RUNTIME_REVISION` makes each node rebuild its views once after the upgrade, and again after a rollback. Until all nodes are upgraded, the rows of an affected function depend on the copy.
