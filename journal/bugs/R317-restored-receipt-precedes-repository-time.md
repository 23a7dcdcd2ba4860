# R317: a restored receipt preceded the `purged_through` of a repository that lacked its purge

**Found by** an independent test on real processes, run by a model.

**Symptom.** `restore --replace --registry` added an `erased` order to a database after its last repository backup. The receipt listed that repository with a later time, and the repository restored the document.

**Cause.** A replacement keeps the times of the repositories, which describe only the purges that the replaced database had.

**Fix.** Before the switch, the restore lowers those times to the second before the earliest order that only its files have audited (`RepositoryTimeLimit`). The next backup raises them again.

The first fix covered only a replacement. A second independent test showed that a failed `repository backup` then registered the time of the manifest again, as `repository restore --replace` did.
Those commands now register the earlier of the two times, and a restore after a deletion compares its files with the retained registry.

**What remains,** as a third test showed on processes. The time comes from the file again after a restore into a new cluster, or after a deletion and the restore of a file from before the lowering.
It is too late only if another cluster has run the order. Taking the lesser of two times would lower it after every ordinary restore of an old file, and was not tried.
The expected failure is `RestoredReceiptTest.expectedFailureLoweredRepositoryTimeOutlastsADeletionAndTheRestoreOfAnEarlierFile`.

**Tests.** `RestoredReceiptTest.repositoryTimePrecedesOnlyAnOrderThatTheFileAdds` and `RepositoryDecisionTest.unresolvedBackupKeepsTheTimeThatARestoreHasLowered`.

**Cost.** With a repository, the last pass of a restore reads the receipts of both databases. The times stay lowered if the restore then fails.
