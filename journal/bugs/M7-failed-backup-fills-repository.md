# M7: A backup that fails for lack of space blocks all later ones

**Found by** an independent test, run by a model.

**Symptom.** Its packs stayed, and filled the storage.

**Cause.** Only a successful backup deleted unused objects.

**Fix.** A backup also deletes them before its scan, and after a failure that precedes its commit.

**Cost.** Each backup reads the tables twice.

**Tests.** `RepositoryBackupTest.unusedObjectsAreDeletedBeforeTheScanAndAfterAFailure`.
