# N81: reads get 503 when their repairs no longer fit (open)

**Found by** an independent test of the fix for H22, run by a model.

**Symptom.** One node was below its reserve of 32 MiB and had missed 30 MB, and another was down. After about 70 reads of 200 kB, reads of the other missed
documents got 503. No answer was wrong.

**Cause.** A read returns a state only when two copies hold it. The full copy must therefore store what it missed, and repairs stop at half of the reserve.

**Why it is open.** These options were rejected by reasoning, and none was built:

- Answering without the repair. The revision may be unsaved, so a later read from the other two copies could return an older one.
- Giving repairs the whole reserve. That only postpones the 503, and takes the space in which indexes erase their terms.
- Counting the absent copy's earlier acknowledgement as its vote. That covers only changes which it has confirmed, and alters the quorum rule.

**Recovery.** Start the third node, or free space.

**Test.** `DiskReserveTest.readSucceedsIfItsRepairExceedsTheReserve`, expected to fail.

A second review, by a model, found no complete fix for this or [N62](N62-scans-fail-with-full-peer.md). If the stopped node proposed the write, the remaining holder sees the same
messages whether or not that node synced it. An answer is then safe only with a second durable instance, for which the full disk has no space.

A third review, by a model, examined the remaining option, which would answer most such reads: the holder's anti-entropy cursor shows that the stopped copy has merged the state. It was not built, because a merge is weaker than the
acknowledgement that a read needs (`Document.canAcknowledge`): the stopped copy may have stemmed the leaf, or kept a body with a higher stamp. To try it, a pull must also report the puller's own sequence,
and the holder must have pulled that far.
