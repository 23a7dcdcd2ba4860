# D382: after a restore, an order purged a target of a replaced hold, or one with an earlier revision

**Found by** an independent test on real processes, run by a model. The fix of [D313](D313-order-purges-missing-held-document.md) missed both cases.

**Symptom.** After the restore of an earlier backup, the `held` order became `erased` under a hold, and the next repository backup destroyed the held revision.

| Case | Cause | Fix in `MissingTargets` |
|---|---|---|
| The operator placed a new hold, and released the old one | Only the holds in the order's record counted, and no copy names a hold of a missing target | Each hold that followed the order counts too. An earlier one that covers a target is in the record |
| The backup has an earlier revision, which the hold's selector does not match | Any leaf counted as the held one | The restore records the [discarded leaf](../discarded-history.md) of each deferred target, also for an order by ids. A target whose leaves are all below that one counts as missing |

**What remains** (reasoned, not reproduced). The second case needs a source with leaf markers, so not an export from before feature level 6. It misses a held branch whose generation is not above those of the backup's leaves.

**Suspected, by reading.** Under a standing order, `_purge_diff` may report a missing held target as erased, so that a device drops its last instance.

**Tests.** `RestoredHoldTest.replacementOfAHoldRetainsAMissingTarget` and `LaterOrderRestoreTest.orderRetainsATargetWhoseRestoredRevisionPrecedesItsHold`.

**Cost.** No selector can be tested against missing content, so any later hold by selector or partition retains a missing target, and the receipt names it. That includes a target that an earlier restore reverted to a lower generation.
A registry export reads every document once a hold has retained a target.
