# D51: a repository accepted the former primary after a forced promotion

**Found by** an independent test, run by a model.

**Symptom.** The scheduled backup of a primary that was cut off put erased documents back into the repository, and removed the order of its successor.

**Cause.** Both clusters have the link's id, which alone identified the source.

**Fix.** The manifest records the link's term too. A cluster with an earlier term needs `--confirm-cluster`.

**Test.** `RepositoryDecisionTest.formerPrimaryIsRefusedAfterABackupOfItsSuccessor`.

**Cost.** None.
