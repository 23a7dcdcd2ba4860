# D52: a repository of 0.5.0 accepted a restored test cluster

**Found by** an independent test, run by a model.

**Symptom.** Before the first backup of the new release, a backup of a test cluster needed no confirmation, and its purges destroyed versions.

**Cause.** A manifest of 0.5.0 names no cluster, so the database's entry for the repository identified the source. A restore copies that entry.

**Fix.** The entry counts only for a database that was not restored.

**Test.** `RepositoryDecisionTest.entryOfAnEarlierReleaseIdentifiesNoRestoredCopy`.

**Cost.** One `--confirm-cluster` for a restored or resharded database if its id or the cluster's `uuid` has changed since the last backup of 0.5.0.
