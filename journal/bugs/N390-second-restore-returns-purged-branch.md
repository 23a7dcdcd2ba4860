# N390: a second restore returns an ancestor of a purged branch

**Found by** an independent test of restores on real processes, run by a model.

**Symptom.** An older backup is restored, a device resends the leaf of a later backup, and over `_revs_limit` edits follow. A purge by revision removes that branch and leaves a conflict.
The restore of the later backup then listed nothing, and served the ancestor of the purged revision as the winner. Release 0.3.0 does the same.

**Cause.** `RestoreMerge` tested only the leaves at or below the stem version of the registry entry. The first restore had lowered the versions of the document, so the leaf of the later backup exceeded it.

**Fix.** `RestoreMerge.raiseStemVersion` includes a leaf if a gap in the covers separates it from a purge since the backup, or if a purge of a stemmed revision stored a boundary above all leaves of the backup.
The existing check then reports the document as ambiguous. Testing every leaf was rejected by reasoning: the purge of one stemmed branch would make each recent, shorter conflict ambiguous.

**Replaced in 0.5.0** by the [ancestry bound](../ancestry-bound.md). The purge records its gap, so the covers of another branch no longer hide it (`AncestryBoundTest.branchThatSpansTheStemmedGenerationsHidesNoAncestorInABackup`).

**Cost** (reasoned, not measured). A restore hashes the history of each stemmed document that has a registry entry once more.

**Test.** `RandomPurgeHistoryTest.secondRestoreReturnsNoAncestorOfAPurgedRevision`, and `purgeInAnotherBranchOfTheBackupMakesNoRecentLeafAmbiguous` against needless refusals.
