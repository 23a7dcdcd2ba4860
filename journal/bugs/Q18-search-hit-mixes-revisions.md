# Q18: a search hit mixes two revisions

**Found by** an independent test, run by a model.

**Symptom.** A hit had the `rev` of an update and the sort values of the revision before it.

**Cause.** `SearchEvaluator` matched a changed document again, but kept the hit of the index.

**Fix.** It uses the new hit and sorts its page again. A hit that moved out of the page's range is dropped, because the page may lack other matches there.

**Test.** `SearchHitOrderTest.aHitHasTheSortValueOfItsRevisionDuringUpdates`.

**Cost.** None.
