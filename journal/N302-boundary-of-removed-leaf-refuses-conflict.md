# N302: the stem boundary of a removed leaf refuses a valid conflict

**Found by** an independent test of the fix for N293, run by a model.

**Symptom.** A restore returned a stemmed document to a complete history, and an unknown revision was then purged. A device's conflict got 403. Release 0.3.0 lost the document in that restore.

**Cause.** `computeStemGeneration` applies the former boundary also to purges that follow the restore.

**Open, with no attempt yet.** The fix stays, because N293 returned purged content.

**Test.** `RandomPurgeHistoryTest.expectedFailureBoundaryOfARemovedLeafRefusesNoConflict`.
