# A `"*"` purge through a lagging copy added no cover

**Found by** an independent test of client histories, run by a model.

**Symptom.** The second purge of an id got 201 with `remaining: []`, and an earlier write on a cut-off copy appeared afterwards.

**Cause.** A copy that had missed the first purge proposed to close epoch 0. The proposal failed with an unknown outcome, and the copy took the watermark of the first purge for its own.

**Fix.** [The epoch is resolved on a quorum](L1-star-purge-runs-again.md) before any proposal, and the code that guessed whose watermark it was is gone. Two copies
had synced the root epoch of every earlier write, saved or not, so no quorum reports a lower one. It adds no cost to that fix.

**Test.** `DelayedEditTest.purgeOfAllRevisionsThroughALaggingCopyClosesTheCurrentEpoch`. Its first version passed without the fix, because the lagging node forwarded the purge to a peer.
