# K24: late changes of 0.3.0 had no independent check

**Found by** a model that read [the release check](../release-check-0.3.0.md). No failure was reported.

**Gap.** The fix for the false loss of a move's target had run only in the simulator, and the commits after `fe200fd` had no review.

**Tried.** In one run of the script for [U8](U8-untried-upgrade-and-disk-faults.md), the target restarted on an empty directory during the pre-copy. The move ended without `accept-loss`, and `verify` passed.
That run had no second loss, which the original bug needed for a refusal. The commits were not reviewed one by one.

**Fix and cost.** None.

**Tests.** `MoveTest.diskLossBeforeTheCutOverIsNoLossOfTheTarget` and `holderWithMetadataFromBeforeItsCutOverKeepsItsLoss`.
