# D313: after the restore of an earlier backup, an order purged a held document

**Found by** an independent test on real processes, run by a model.

**Symptom.** A new cluster restored a backup from before a held document, with the latest registry. The `held` order became `erased` at once. The later backup no longer restored the document, and the next repository backup destroyed it.

**Cause.** The order relies on the copies to refuse the purge of a held target, and a hold covers only a document with a leaf.

**Fix.** While a hold that its record names is in effect, the order first reads its deferred targets (`MissingTargets`). It retains one without a leaf if that hold names its id, or has no ids and the target has no purge.
A purge may be that of another order, after the target's own hold ended. The further keys that a reshard gives a target count once.
[D382](D382-order-purges-target-of-another-hold.md) extends this to later holds and to earlier revisions, and [C381](C381-missing-target-blocks-device-push.md) answers the writes of such a target.

**Second fix.** That missed a target whose id had an earlier purge, and an order that was still running at the export, whose record names no hold.
The first is among the [recorded missing states](D382-order-purges-target-of-another-hold.md). For the second, every hold counts.

**Third fix.** An order by ids that was running at the export purged a missing target if it had not tried that purge yet, or repeated it. In a restored database with holds, it now defers each target that it has deferred before or that lacks its latest leaf
(`orderThatRepeatsItsPurgesRetainsAMissingTarget`). [Held leaves](../held-leaves.md) replace the recorded missing states.

**What remains** (reasoned, not reproduced). Nothing records a held revision before an order defers its document. So a new order, a `_purge`, or a selector order that was undecided at the export, can destroy one that the restored backup lacks.
The same holds for an order by ids that had not deferred it, if the backup has an earlier revision without a leaf marker, or an earlier purge. A fix needs each hold to record its documents.
[D402](D402-second-order-destroys-missing-target.md) covers further orders.

**Tests.** `RestoredHoldTest.orderRetainsAHeldTargetThatTheRestoredBackupLacks`, `selectorHoldRetainsATargetWhoseHeldRevisionIsMissing` and `orderThatWasRunningAtTheExportRetainsAMissingTarget`.

**Cost.** One read of each deferred target whenever a hold of the order changes, or its job restarts.
