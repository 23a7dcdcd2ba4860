# D22: A backup of a test cluster makes later backups lack live documents

**Found by** an independent test, run by a model.

**Symptom.** The repository kept the test cluster's purges, and each restore applied them to the production documents.

**Cause.** Only the hash key identified the source, and a restored copy has it too.

**Fix.** The manifest records the cluster and its standby link, and another cluster needs `--confirm-cluster`. A backup reports each served revision that only the repository's registry covers, and `--discard-foreign-purges` removes those covers. Versions that such a purge has destroyed are lost.

**Cost.** One confirmation after a recovery into a new cluster.

**Tests.** `RepositoryBackupTest.anotherClusterNeedsAConfirmationAndItsPurgesAreReported`.
