# An oversized page of purge records blocks catch-up

**Found by** an independent stress test, run by a model.

**Symptom.** After 99 purges of one document's conflicts, a returning node applied no purge.

**Cause.** The page had 187 MB. The transport dropped it silently, and the target requested it again.

**Fix.** Pages are [bounded in bytes](H5-purge-catch-up-exhausts-heap.md). A response that cannot be sent fails its call at once, and an oversized one is logged.

**Cost** (reasoned, not measured). None. Each record still repeats its document's covers until the log is truncated.

**Test.** `CatchUpSizeTest.purgePageCountsCovers` and `LargeTransferTest.responseThatCannotBeSentFailsTheCallAtOnce`.
