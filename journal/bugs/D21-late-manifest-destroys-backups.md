# D21: A delayed manifest upload destroys every backup

**Found by** an independent test, run by a model.

**Symptom.** After the late upload of a killed command arrived, no backup was restorable.

**Cause.** The next backup reused its version and its key, and had deleted its objects.

**Fix.** A [version is never reused](../repository-transaction.md), and a backup first destroys the keys of unfinished ones.

**Cost.** None.

**Tests.** `RepositoryBackupTest.lateManifestOfAnInterruptedBackupHasNoEffect` and `damagedManifestOfAnUnfinishedBackupHidesNoEarlierOne`.
