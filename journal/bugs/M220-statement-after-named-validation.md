# M220: every write fails after the upgrade if an export follows a named validation

**Found by** an independent test of [the fix of X130](X130-helper-replaces-assigned-validation.md), run by a model.

**Symptom.** With `function validate(doc) {…}; module.exports = validate;`, which 0.5.0 enforced, each write got 500.

**Cause.** Release 0.5.0 ran nothing after the function. Now `module` was undefined, and a variable that held the function made it a helper.

**Fix.** A variable makes it a helper only if another function or a call uses that variable. The error of an assignment that only stores the function is ignored. See [X220](X220-helper-replaces-computed-validation.md).

**Test.** `FunctionSemanticsTest.callsTheLastExpressionOfTheSource`.

**Cost.** Any other statement after the function still runs, and a new source does not compile if it throws.
