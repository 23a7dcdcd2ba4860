# Q16: copies of a view hold different rows

**Found by** an independent test, run by a model.

**Symptom.** `Intl.DateTimeFormat` read the real clock, and a deep recursion had rows on only some copies.

**Cause.** Only `Date` was replaced, and a stack overflow counted as an exception, although its depth depends on the JIT compiler.

**Fix.** `format` and `formatToParts` default to the time 0. A stack overflow is an exceeded limit, which fails the view's queries. A fixed call depth needs an execution listener, which the sandbox policy forbids; a stack of 64 MiB made one endless recursion take 3.7 s.

**Test.** `FunctionSemanticsTest.computesTheSameKeyOnEveryCopy`; `ScriptProcessPoolTest.abortsOnlyTheCallThatExceedsALimit`, whose new case replaces `treatsEndlessRecursionAsAnException`.

**Cost.** A document with an endless recursion makes its view answer 500, where CouchDB omits it.
