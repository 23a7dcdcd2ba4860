# M19: `(function () {…});` does not compile

**Found by** an independent test, run by a model.

**Symptom.** A migration dropped such a validation, and such a view answered 500.

**Cause.** See [Q11](Q11-helper-runs-in-place-of-function.md).

**Fix.** The same.

**Test.** `FunctionSemanticsTest.callsTheLastExpressionOfTheSource`.

**Cost.** None.
