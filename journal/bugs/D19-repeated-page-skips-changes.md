# D19: Incremental backups lose an update and undo a purge

**Found by** an independent test, run by a model.

**Symptom.** After a retried attachment read, no later backup had the changes that were made meanwhile.

**Cause.** A repeated first page takes a later position, but the scanner skipped every key that it had already passed.

**Fix.** It skips only identical states. Both states of such a key are tested against later covers and rules. The first backup after the upgrade is full, and applies all purges again.

**Cost.** One full backup. Backups of 0.5.0 keep their missing updates.

**Tests.** `RepositoryBackupTest.changeBeforeARepeatedPageReachesTheBackups` and `firstBackupAfterAnUpgradeStoresWhatThePositionsSkip`, and `RepositoryDifferentialTest`.
