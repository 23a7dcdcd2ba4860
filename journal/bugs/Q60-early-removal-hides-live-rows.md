# Q60: a view omits live documents while an erasure pass removes rows ahead of the scan

**Found by** an independent test of [the fix of M13](M13-index-build-delays-erasure.md), run by a model. No release had it.

**Symptom.** With a lagging view, 52 of 1,277 counts omitted live documents that had once been purged.

**Cause.** The early removal took every changed document with covers, and left the live ones to a later batch. A query that an earlier batch had released could read the index in between.

**Fix.** From such a removal until the next complete batch, the feeder refuses a query that has not started its read (`IndexFeeder.canStartRead`). Another copy answers it.

**Failed attempt.** The first fix let a ready index keep its live documents. The rows of a purged conflict, or of an id that was created again, then outlasted `erasure_deadline`.

**Cost.** A query that waits in a queue of the lagging copy gets 503 from it, as every later one does.

**Test.** `BuildErasureTest.queuedQueryOfALaggingViewOmitsNoLiveDocument`. It replaces `laggingIndexKeepsLiveDocumentsWithAnEarlierPurge`, which asserted the first fix's internal count instead of what queries return.
