# N155: a restore got 503 if two disks were lost after the deletion

**Found by** an independent test of the operator's tools on real processes, run by a model.

**Symptom.** `status` advised a restore for `_deleted/patients`, but only `accept-loss` let one complete.

**Cause.** The fix of [H24](H24-deletion-after-loss-blocks-restore.md) accepted the loss only in a database whose deletion was unfinished.

**Fix.** A restore with `--registry` also accepts it in the retained registries of its hash key, after marking them as incomplete.

**Cost** (reasoned, not measured). One more cluster report for each retained registry.

**Test.** `RestoreContentTest.restoreFinishesADeletionThatWaitsForLostDisks`.
