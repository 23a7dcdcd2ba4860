# R172: a receipt said that a repository was purged by a backup of the former primary

**Found by** an independent test on real processes, run by a model.

**Symptom.** After a rejoin, an `erased` receipt had a `purged_through` later than `erased_at`, and that repository restored the erased record.

**Cause.** That time is valid only for the purges of the database that was backed up. The handover copied it from the former primary. A backup that failed or left versions unresolved, and `repository restore --replace`, copied it from the manifest too.

**Fix.** The handover limits it to the start of the last complete pass, which precedes every purge of the new primary. The commands take the time of a manifest from another cluster or term only up to the one that the database lists.

**Tests.** `HandoverTest.backupOfTheFormerPrimaryCoversNoOrderOfTheNewOne` and `RepositoryDecisionTest.unresolvedBackupDoesNotAdoptTheTimeOfAFormerPrimary`.

**Cost.** Such a repository that the database does not list has the time 1970 until its next complete backup.
