# Q18: a search hit mixes two revisions

**Found by** an independent test, run by a model.

**Symptom.** A hit had the `rev` of an update and the sort values of the revision before it.

**Cause.** `SearchEvaluator` matched a changed document again, but kept the hit of the index.

**Fix.** It uses the new hit and sorts its page again. A hit that moved out of the page's range is dropped, because the page may lack other matches there.

**Test.** `SearchHitOrderTest.aHitHasTheSortValueOfItsRevisionDuringUpdates`.

**Open.** Since the fix of [Q300](Q52-included-hits-are-unsorted.md), a hit that moves into another batch has a `doc` that is newer than its `rev` and `order`, so the original script shows the bug again.
That fix stays, because omitting a document that matches throughout is worse. Untried: read all of a page's documents into the temporary file of a sorted `_find` before the first hit is sent.
The expected failure is `expectedFailureHitThatMovesIntoAnotherBatchNamesTheRevisionOfItsDocument`.

**Cost.** None.
