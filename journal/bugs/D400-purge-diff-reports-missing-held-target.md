# D400: `_purge_diff` reported a missing held target as purged

**Found by** a reading of the code by a model, and reproduced on a real process. No release had it.

**Symptom.** After the restore of a backup that lacked a held document, a device's revision of it was listed under `purged` while the order was `held`. A helper then removed what could be its last instance.

**Cause.** `RuleMatchEvaluator` took every target of a standing order without a leaf for erased. Since [D313](D313-order-purges-missing-held-document.md), the order also retains such a target.

**Fix.** The revision is `purged` only once the covers name the order, and `refused` before, like that of any retained target.

**Test.** `LaterOrderRestoreTest.purgeDiffReportsAMissingHeldTargetAsRefusedUntilItsPurge`.

**Cost.** None.
