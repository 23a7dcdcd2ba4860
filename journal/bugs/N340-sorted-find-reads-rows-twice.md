# N340: sorted queries of several pages overloaded a node

**Found by** an independent test under load, run by a model, as a lead. No release had the bug.

**Symptom.** 500 clients sent 1,000 sorted queries of 5,000 rows to three nodes on four cores. 162 succeeded in 29 s, against 609 in 31 s on 0.3.0.

**Cause.** The fix of [K20](K20-find-misses-or-repeats-document.md) kept only the keys, and loaded, tested and transferred every row again.

**Fix.** `DeferredRows` retains the documents with their digests, for at most 16 batches. The copies then compare the digests in memory (`UnchangedKeysEvaluator`),
and only changed or purged documents are read again. Those batches run under one memory reservation and before the response head, so a failure is a 503.

**Measurement.** Two runs each, on a busy machine: 15 and 20 successful queries a second, against 5.6 before (one run) and 19 on 0.3.0. The load shedder now refuses the excess
sooner, so a client that never retries still gets more 503s than on 0.3.0: 259 and 343 of the 1,000 succeeded, in 17 s. No response was cut off, against 12 and 79 on 0.3.0.

**Cost.** One key lookup for each index entry that a `_find` scans, and 8 bytes for each match in a page message. The node protocol has one more method.

**Tests.** `FindRoutesTest.sortedResultReadsOnlyChangedDocumentsAgain` and `sortedResultOfSeveralPagesHasNoHeadBeforeItsRows`.
