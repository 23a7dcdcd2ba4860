# N242: an update outside the index range fails a `_find`

**Found by** an independent test of the fix for [K20](K20-find-misses-or-repeats-document.md), run by a model. No release had the bug.

**Symptom.** A query with `$regex` lost its connection if a large document outside its index range changed meanwhile.

**Cause.** The copies tested the selector on every changed document, and that one exceeded the cost limit.

**Fix.** They first check that its entry is in the scanned ranges.

**Cost** (reasoned, not measured). The message for those changes carries the ranges.

**Test.** `FindRoutesTest.updateOutsideTheIndexRangeIsNotTestedByTheSelector`.
