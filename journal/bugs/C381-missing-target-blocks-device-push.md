# C381: a held target that the restored backup lacked stopped a device's push

**Found by** an independent test on real processes, run by a model. No release had it: the fix of [D313](D313-order-purges-missing-held-document.md) caused it.

**Symptom.** After the restore, a released order answered 503 to every write of that target until the hold ended. PouchDB repeated the batch, and pushed nothing after it.

**Cause.** A write waits for a deferred purge, which used to follow the hold's release at once. Before that release, the hold answered 403, but it covers no document without a leaf.

**Fix.** `RuleAdmission` answers 403 with the order's id if the target lacks its latest leaf. Storing the revision was rejected: the order would purge an acknowledged write that no hold covers.

**Test.** `RestoredHoldTest.releasedOrderForbidsWritesOfAMissingTargetUntilItsPurge`.

**Cost.** If two released orders retain one target, a write between their two purges gets 403 instead of waiting.
