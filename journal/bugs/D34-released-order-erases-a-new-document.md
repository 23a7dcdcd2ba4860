# D34: a released order erased a document that was written after the release of its legal hold

**Found by** an independent test on five processes, run by a model.

**Symptom.** An order retained a document. The order and then the hold were released while another shard had no quorum. A write of that id got 201, and vanished when the shard returned.

**Cause.** Only an `ENFORCED` rule refused writes of its deferred targets, and their late purge covers whatever the id holds by then. That purge also waited for the rules of all shards.

**Fix.** Before it purges a shard's deferred targets, the order sets `DeferredTargets.outlastsRelease` in that shard's rule. A write of such a target gets 503 until its covers name the order.
Each shard's targets are purged independently.

| Rejected | Reason |
|---|---|
| Refuse the writes of every deferred target | A handover stores spared matches in the same list, and never purges them |
| Bind the purge to the epoch at the order | An ordinary edit stays in that epoch, and would still vanish |
| A new flag in the rule's encoding | A node or standby of 0.5.0 could not read the rule. A reserved key encodes it, which 0.5.0 takes for a target without a document |

**Cost.** One more write of the rule in each shard with a deferred target. Writes of a retained document get 503 between the release of its hold and its purge.

**Test.** `LegalHoldTest.targetOfAReleasedOrderAcceptsNoWriteBeforeItsPurge`.
