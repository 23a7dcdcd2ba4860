# X19: a helper runs in place of a named validation that 0.5.0 ran

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** A source with a polyfill or `Object.assign(Helper, …)` before `function validate(…)` admitted every write after the upgrade.

**Cause.** The fix of Q11 preferred the last expression to the final declaration unless it was a plain assignment, and these expressions have a function as their value.

**Fix**, since replaced by that of [X220](X220-helper-replaces-computed-validation.md). `EntryDeclaration` decided by use: the declaration wins over an earlier expression, unless that is a function literal or uses it.

**Test.** `FunctionSemanticsTest.storedAmbiguousValidationAdmitsOnlyWhatBothFunctionsAdmit`.
