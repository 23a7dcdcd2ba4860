# N314: a burst of purges refused the slow creation of another purged id

**Found by** an independent test of [the fix for P83](P83-json-write-overlaps-purge.md) on real processes, run by a model. That fix caused it.

**Symptom.** At 3,000 unrelated purges a second, the creation of a formerly purged id got 503 if its body took 10 s.

**Cause.** A worker kept the times of 12,000 purges, and dated all others at the last eviction.

**Fix.** `PurgeTimes` is a set-associative table of 545,000 entries of 8 bytes. An eviction affects only the keys of its bucket.

**What remains.** The refusal returns from about 400,000 purges on one worker during one body. Covers have no time, so no bounded table avoids that.

**Cost** (calculated). The table grows with the purges, to 4.6 MB for each worker.

**Test.** `OpenOrderBugTest.slowCreationOfAPurgedIdIsSavedDuringManyOtherPurges`.
`PurgeTimesTest.otherPurgesDoNotChangeTheAgeOfAPurge` has the expected failure.
