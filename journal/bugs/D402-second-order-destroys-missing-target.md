# D402: a second order destroyed a held document that a restored backup lacked

**Found by** an independent test on real processes, run by a model. It is a remainder of [D313](D313-order-purges-missing-held-document.md).

**Symptom.** A new cluster restored a backup from before a held document, and the patient's erasure was ordered again. The next repository backup destroyed the held version, and the later backup no longer restored it. The first receipt still said `held`.

**Cause.** No hold covers a document without a leaf. An order by ids purged the id, and the scan of a selector order found nothing to defer.

**Fix** (`MissingTargetRules`).

| Second order | What happens |
|---|---|
| By ids | The copies refuse its first purge of another order's retained target that lacks its latest leaf. It defers the target, and retains it under the first order's holds |
| By selector | It cannot test the missing content, and becomes `erased`. From feature level 6, the first order's rule marks each missing target. Until its purge, a repository keeps its versions that match later orders, and a restore stores them with an exemption |

| Rejected, on paper | Reason |
|---|---|
| Every later selector order retains the missing targets | The orders of other patients would stay `held` |
| Later rules spare every retained target | A restore would return an erased revision of a target that was never missing |

**Second fix.** The first one left four ways to destroy the held revision. See [held leaves](../held-leaves.md).

| Case | Cause | Fix | Test in `RestoredHoldTest` |
|---|---|---|---|
| `_purge` of the id | The refusal exempted a purge without an order id | The copies admit only the purge of the first retaining order | `purgeOfAMissingTargetIsForbiddenUntilItsHoldEnds` |
| A second order, after the release of a hold on the restored revision | A filter, which spared it the read of all unfinished orders, ignored the targets that a rule marks as missing | The same. The refusal names that order, so the read and the filter are deleted | `secondOrderSparesAMissingTargetAfterTheReleaseOfAHoldOnItsRestoredConflict` |
| A selector order that matches the restored revision | Its rule purged the match | The scan defers a match that another order retains | `selectorOrderThatMatchesTheRestoredRevisionRetainsAMissingTarget` |
| A later selector rule, with two retaining orders | A restore tested only one of them | It tests all | `laterSelectorSparesAMissingTargetThatAFurtherOrderRetainsIntact` |

The first version ignored the other orders in a promoted database, which a second independent test found.
It also had one mark for a whole shard, which spared the erased matches of intact targets, and writes of a missing target without a leaf marker got 503 instead of 403.

**Tests.** `RestoredHoldTest.secondOrderSparesNoIntactTargetInTheShardOfAMissingOne`, `RestoredHoldTest.missingTargetWithoutALeafMarkerRefusesWritesAndFurtherPurges`,
`RestoredHoldTest.secondOrderRetainsAMissingTargetAfterAPromotion`, `RestoredHoldTest.secondOrderSparesAMissingTargetUntilItsHoldEnds`, `RestoredHoldTest.secondOrderOmitsAnEarlierRevisionOfATargetThatWasNeverMissing` and `RepositoryBackupTest.laterOrderSparesTheVersionOfAMissingTargetUntilItsPurge`.

**Cost.** The second selector order's receipt does not count the spared document, and the exemption also applies to its earlier revisions. A `_purge` of several ids that gets this 403 may have purged the others.
