# R317: a restored receipt preceded the `purged_through` of a repository that lacked its purge

**Found by** an independent test on real processes, run by a model.

**Symptom.** `restore --replace --registry` added an `erased` order to a database after its last repository backup. The receipt listed that repository with a later time, and the repository restored the document.

**Cause.** A replacement keeps the times of the repositories, which describe only the purges that the replaced database had.

**Fix.** Before the switch, the restore lowers those times to the second before the earliest order that only its files have audited (`RepositoryTimeLimit`). The next backup raises them again.

The first fix covered only a replacement. A second independent test showed that a failed `repository backup` then registered the time of the manifest again, as `repository restore --replace` did.
Those commands now register the earlier of the two times, and a restore after a deletion compares its files with the retained registry.

A third test showed that the time came from a file again after a restore into a new cluster, or after a deletion and the restore of a file from before the lowering. Both took the greatest time of their sources.

**The general rule** is that a time describes only the orders of the source that lists it. Since 0.7.0 a restore takes each time from one source (the replaced or deleted database, else the newest file), and lowers it before each order that only another source has (`AuditedOrders`).
Storing a digest of the applied orders in each manifest was considered and not built: the sources already hold those orders, and a digest cannot say how far to lower the time.

**Tests.** `RestoredReceiptTest.loweredRepositoryTimeOutlastsADeletionAndTheRestoreOfAnEarlierFile`, `RestoreContentTest.repositoryTimePrecedesOnlyAnOrderThatTheRegistryFileLacks`, `RestoredReceiptTest.repositoryTimePrecedesOnlyAnOrderThatTheFileAdds` and `RepositoryDecisionTest.unresolvedBackupKeepsTheTimeThatARestoreHasLowered`.

**Cost.** With a repository, the last pass of a restore reads the receipts of both databases, and a restore from two files reads each once more. The times stay lowered if the restore then fails.
