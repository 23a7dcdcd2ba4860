# N113: one lost disk lost saved writes after the discard of a remounted copy

**Found by** an independent test of [an attempted fix](K7-remounted-directory-returns-unsaved-match.md) on real processes, run by a model. No release had the bug.

**Symptom.** 30,000 writes were saved on two nodes. The mount of one failed and was repaired, and 8 s later the other lost its disk. After `accept-loss`, about 8,000 remained, in 2 of 2 runs.

**Cause.** Recovery discarded the remounted copy before it had fetched the documents again. While the third copy lagged, they were on one disk.

**Fix and cost.** [The discard is reverted](N111-discarded-copy-loses-saved-changes.md).

**Test.** `LateWriteTest.remountAfterAnOrderRecoversSavedChangesThatBothPeersLack` shows that the copy is retained. It loses no disk afterwards.
