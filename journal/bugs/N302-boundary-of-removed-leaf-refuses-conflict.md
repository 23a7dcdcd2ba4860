# N302: the stem boundary of a removed leaf refuses a valid conflict

**Found by** an independent test of the fix for N293, run by a model.

**Symptom.** A restore returned a stemmed document to a complete history, and an unknown revision was then purged. A device's conflict got 403. Release 0.3.0 lost the document in that restore.

**Cause.** `computeStemGeneration` applies the former boundary also to purges that follow the restore.

**Fix.** The first purge of an unknown revision below a boundary is marked if no current history is stemmed above it (`UnknownPurgeMarkers`). The boundary then does not apply to it, until a restore loads such a history.

**Cost** (reasoned, not measured). One more cover for each such purge, and one more pass over the covers for a replicated conflict of a stemmed document.

**Tests.** `RandomPurgeHistoryTest.boundaryRefusesAConflictOnlyIfItsLeafWasStoredSinceThePurge` and `repeatedPurgeAfterARestoreAdmitsNoAncestorOfAStemmedRevision`.
