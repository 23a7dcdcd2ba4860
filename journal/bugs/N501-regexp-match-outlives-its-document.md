# N501: a match of a regular expression outlives its document

**Found by** an independent test of views on a real process, run by a model.

**Symptom.** With `/(z+)/.exec(doc.n); emit(doc.n, RegExp.$1)`, the rows of two documents without a match had the text of a third, also after its purge.

**Cause.** The static properties of `RegExp` persist between the calls of one function.

**Fix.** Match an empty pattern before each call.

**Test.** `ScriptProcessPoolTest.keepsNoRegularExpressionMatchBetweenDocuments`.
