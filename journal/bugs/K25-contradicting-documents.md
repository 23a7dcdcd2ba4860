# K25: the documents contradict each other

**Found by** an independent listing of the promises, run by a model.

**Symptom.** Thirteen statements differed between two pages.

**Cause.** Each was a rule on one page and its exception on another.

**Fix.** The page with the rule now names the exception. The audit of `_purge` and the status of a slow phrase search changed in the code.

**Cost.** None.

**Test.** None; only documents changed.
