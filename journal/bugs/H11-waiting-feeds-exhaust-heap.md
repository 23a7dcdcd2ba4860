# H11: waiting feeds exhausted the heap

**Found by** an independent stress test, run by a model.

**Symptom.** About 8,000 idle feeds at `q=1024` caused an `OutOfMemoryError` with a heap of 1 GB.

**Cause.** Feeds were counted, but their positions and filters had no reservation.

**Fix.** A feed reserves an estimate of its state in the pool `feed_state`, or gets 503. A selector with `$regex` counts as the largest permitted pattern.

**Cost** (reasoned, not measured). Each GB of heap holds about 12,288 feeds at `q=128`, and 1,600 at `q=1024` or with a pattern.

**Test.** `ResourceIsolationTest.refusesAFeedWhoseStateDoesNotFit`.
