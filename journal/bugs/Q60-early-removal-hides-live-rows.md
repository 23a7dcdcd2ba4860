# Q60: a view omits live documents while an erasure pass removes rows ahead of the scan

**Found by** an independent test of [the fix of M13](M13-index-build-delays-erasure.md), run by a model. No release had it.

**Symptom.** With a lagging view, 52 of 1,277 counts omitted live documents that had once been purged.

**Cause.** The early removal took every changed document with covers, and left the live ones to a later batch. A query that an earlier batch had released could read the index in between.

**Fix.** Only an index that is still being built, which no query has read, removes live documents early. A ready one removes only the documents that it no longer includes, as any batch may.

**Cost.** In a ready index that lags, the rows of a purged conflict, or of an id that was created again, wait for the scan, and can outlast `erasure_deadline`.

**Test.** `BuildErasureTest.laggingIndexKeepsLiveDocumentsWithAnEarlierPurge`.
