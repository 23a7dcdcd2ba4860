# X130: a helper runs in place of a validation that a variable holds

**Found by** an independent test of [the fix of X19](X19-helper-replaces-named-validation.md), run by a model. No release had that fix.

**Symptom.** `var validate = function …; validate; function isValid(doc) {…}` admitted every write, where CouchDB runs `validate`.

**Cause.** `EntryDeclaration` looked for users of the last declaration only among function declarations, and took a last expression that did not name it for a preparation.

**Fix**, since replaced by that of [X220](X220-helper-replaces-computed-validation.md). Variables and assignments count as users too. A last expression that is only a variable or a member has no effect, so it always names the function.

**Cost.** A source without a last expression does not compile if an unused variable's initializer calls its last function.

**Tests.** `FunctionSemanticsTest.callsTheLastExpressionOfTheSource` and `callsNoHelperInPlaceOfAMissingFunction`.
