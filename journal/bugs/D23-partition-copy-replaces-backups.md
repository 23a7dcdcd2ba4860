# D23: A backup of a one-partition copy expires the real backups

**Found by** an independent test, run by a model.

**Symptom.** With `--keep-last 1`, the only backup had 1 of 20 partitions.

**Cause.** That of [D22](D22-drill-backup-drops-documents.md).

**Fix.** That of D22. The copy is in another cluster, so it needs no mark of its own.

**Cost.** None.

**Tests.** `RepositoryBackupTest.anotherClusterNeedsAConfirmationAndItsPurgesAreReported`.
