# M6: One damaged pack fails every later backup

**Found by** an independent test, run by a model.

**Symptom.** After a new selector order, no purge and no write reached the repository.

**Cause.** A failed read of an earlier version aborted the backup.

**Fix.** An unreadable version is [unresolved](../repository-transaction.md), and the backup commits all other purges. A missing pack makes the backup full.

**Cost.** The first backup after a reshard needs the ids of all versions, so a damaged pack stops it until the operator decides.

**Tests.** `RepositoryBackupTest.damagedPackKeepsNoOtherPurgeFromTheRepository` and `backupReplacesAMissingPackAndADamagedTable`.
