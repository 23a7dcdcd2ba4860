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

**What remains.** `_purge` of the id still destroys the held revision (`expectedFailurePurgeSparesAMissingTarget`). By the code, so does a selector order that matches a restored earlier revision which no hold covers,
and below feature level 6 an order by ids if that revision has no leaf marker above it. Writes of such a revision then get 503 after the release of the order.

A second order also destroys it if a second hold covers the restored revision, which has the held one's generation, and is then released. An independent test showed that on processes.
It came with `selectPossiblyMissingKeys`, which spares each order with a held target the read of all unfinished orders. That read had delayed unrelated orders by seconds in any restored database, so the filter stays.
Selecting the keys that a rule marks as missing would fix it, and was not tried. It has no expected failure.

The first version ignored the other orders in a promoted database, which a second independent test found.
It also had one mark for a whole shard, which spared the erased matches of intact targets, and writes of a missing target without a leaf marker got 503 instead of 403.

**Tests.** `RestoredHoldTest.secondOrderSparesNoIntactTargetInTheShardOfAMissingOne`, `RestoredHoldTest.missingTargetWithoutALeafMarkerRefusesWritesAndFurtherPurges`,
`RestoredHoldTest.secondOrderRetainsAMissingTargetAfterAPromotion`, `RestoredHoldTest.secondOrderSparesAMissingTargetUntilItsHoldEnds`, `RestoredHoldTest.secondOrderOmitsAnEarlierRevisionOfATargetThatWasNeverMissing` and `RepositoryBackupTest.laterOrderSparesTheVersionOfAMissingTargetUntilItsPurge`.

**Cost.** The second selector order's receipt does not count the spared document, and the exemption also applies to its earlier revisions. In a restored database with holds, an order reads its deferred targets once more, and the unfinished receipts if one of them is reverted or not covered.
At first every such order read those receipts, which made 1,500 orders of held documents five times slower.
