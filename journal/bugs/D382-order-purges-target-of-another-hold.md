# D382: after a restore, an order purged a target of a replaced hold, or one with an earlier revision

**Found by** an independent test on real processes, run by a model. The fix of [D313](D313-order-purges-missing-held-document.md) missed both cases.

**Symptom.** After the restore of an earlier backup, the `held` order became `erased` under a hold, and the next repository backup destroyed the held revision.

| Case | Cause | First fix, in `MissingTargets` |
|---|---|---|
| The operator placed a new hold, and released the old one | Only the holds in the order's record counted, and no copy names a hold of a missing target | Each hold that followed the order counts too. An earlier one that covers a target is in the record |
| The backup has an earlier revision, which the hold's selector does not match | Any leaf counted as the held one | The restore records the [discarded leaf](../discarded-history.md) of each deferred target, also for an order by ids. A target whose leaves are all below that one counts as missing |

**Second fix.** The first one compared creation times and generations. It needed leaf markers, and missed a held branch whose generation was not above those of the backup's leaves.
From feature level 6, each attempt to purge the retained targets stores `HoldFindings` in the order's record:

| Finding | Use |
|---|---|
| The holds by selector or partition that covered no target | Every other hold counts for a missing target. Only a record without findings still compares creation times |
| The state of each target that no hold covers, although the restored database has every hold that the record names | At the last attempt, one of those holds covered it. It counts as missing until a restore or a purge changes that state |
| The state of each held target below a leaf that an earlier restore discarded | That marker does not make it missing ([R401](R401-unrelated-hold-retains-reverted-target.md)) |
| The states of all targets, if one of those holds covers none of them, the others cover them all, and none was missing before ([R403](R403-recovered-target-stays-retained.md)) | Any may lack the revision that this hold matched |

| Rejected, on paper | Reason |
|---|---|
| A hash of every retained target's leaves in the record | Every held order would pay for it, and an export of 0.5.0 lacks it |
| A count of targets for each hold | It does not say which target is missing, so the release of another hold would no longer purge the intact ones |

**Third fix.** A target under two holds was still purged with the release of the one that covered its restored revision. The order now records its [held leaves](../held-leaves.md), the first option above, in its rule.
Of the findings only the first remains. `selectorHoldRetainsARevertedTargetOfAnotherHold` tests it at feature levels 6 and 7.

**Tests.** In `RestoredHoldTest`: `replacementOfAHoldRetainsAMissingTarget`, `selectorHoldRetainsATargetWhoseHeldRevisionIsMissing`, `laterHoldThatCoveredNoTargetRetainsNoMissingOne` and `releaseOfAHoldPurgesItsRestoredTargetWhileAnotherIsMissing`.
With leaf markers: `LaterOrderRestoreTest.orderRetainsATargetWhoseRestoredRevisionPrecedesItsHold`.

**Cost.** No selector can be tested against missing content, so a hold by selector or partition that retains another target, or follows the restore, also retains a missing one, and the receipt names it.
The record grows by about 20 bytes for each missing target, and for each unrelated hold by selector or partition. A registry export reads every document once a hold has retained a target.
