# M31: named functions of 0.5.0 stop compiling after the upgrade

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** Every write got 500, and every replicated document a `forbidden` row, if the function was mutually recursive, shared its name with a helper's parameter, or preceded a `var`.

**Cause.** The fix of Q11 took the last declaration for a helper if any call had its name, in whatever scope. The fix of Q14 turned every failure of a function into a refusal of one document.

**Fix.** It is a helper only if a declaration that it does not reach uses it. A source that does not compile fails the whole request, so a replicator repeats it.

**Tests.** `FunctionSemanticsTest.callsTheLastExpressionOfTheSource` and `callsNoHelperInPlaceOfAMissingFunction`.
