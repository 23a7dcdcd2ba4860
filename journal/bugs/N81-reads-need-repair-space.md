# N81: reads get 503 when their repairs no longer fit

**Found by** an independent test of the fix for H22, run by a model.

**Symptom.** One node was below its reserve of 32 MiB and had missed 30 MB, and another was down. After about 70 reads of 200 kB, reads of the other missed
documents got 503. No answer was wrong.

**Cause.** A read returned a state only when two copies answered with it. The full copy therefore had to store what it missed, and repairs stop at half of the reserve.

**Fix.** After a repair gets 507, the read asks the holder whether the state is already saved (`CHECK_SAVED`). The full copy's answer still proves that no later state is saved.
The stopped copy's anti-entropy cursor alone proves only a merge, in which it may have stemmed the leaf or kept a body with a higher stamp. So a cursor counts only once the holder has completed a later round with that copy,
which would have changed the key in both cases (`PeerLink.savedUpdateSequence`). The holder stores that sequence with its cursors.

**Cost** (reasoned). A new message, so the fix needs feature level 6. A link takes one more round after a burst of writes before it is idle, and may store its cursors once more.

| Rejected | Why |
|---|---|
| Answering without that proof | Built: `readReturnsNoUnsavedStateThatItCannotRepair` then got a revision that only one disk held, on all 8 seeds |
| Giving repairs the whole reserve | On paper: that only postpones the 503, and takes the space in which indexes erase their terms |

**Still open.** Such a read gets 503 for a write of the last few rounds before the node stopped.
That has no complete fix, like [N62](N62-scans-fail-with-full-peer.md): if the stopped node proposed the write, the holder sees the same messages whether or not that node synced it.
An answer is then safe only with a second durable instance, for which the full disk has no space. Start the third node, or free space.

**Tests.** In `DiskReserveTest`, `readOfAnAcknowledgedStateNeedsNoRepairSpace`, its variant `AfterARestartOfItsHolder`, and `readReturnsNoUnsavedStateThatItCannotRepair`. `readSucceedsIfItsRepairExceedsTheReserve` stops the node right after the write, and is expected to fail.
