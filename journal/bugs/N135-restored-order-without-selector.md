# An order became `erased` after a restore had returned its match

**Found by** an independent test on real processes, run by a model.

**Symptom.** A purge consumer kept an order with `leaves_only` in the state `saved`. A restore then returned a match, and the receipt became `erased`.

**Cause.** The order had purged its selector after its search. In the restored database, the missing selector counted as a clean search.

**Fix.** Before it purges the selector, the order records which database it searched. In any other it fails, unless that one follows a deletion and so has no earlier content.

**Cost.** One more small write for each such order. It fails even if the backup has no match, because nothing can test that.

**Test.** `OrderEvidenceTest.orderThatHasPurgedItsSelectorFailsOnlyAfterARestore`.
