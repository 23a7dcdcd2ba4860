# A full copy that missed one write kept every order from `erased`

**Found by** an independent test of operations on real processes, run by a model.

**Symptom.** One node was below its disk reserve, and an unrelated write was saved. An order of one id then stayed `saved` and owed `apply_purges` on that node, although no file held the id.

**Cause.** The audit needed a barrier, which a copy passes only with every saved write.

**Fix.** For an order by ids, a later round with a serving peer suffices if it applied all of that peer's purges, and failed only for lack of space.

**What remains.** A selector order still waits until the node has space. A missed update leaves a superseded revision on that copy, which `erased` rules out.

**Cost.** One time stamp for each link.

**Test.** `DiskReserveTest.copyThatMissedAWriteConfirmsAnOrderByIds`.
The remainder is an expected failure in `copyThatMissedAWriteConfirmsAnOrderBySelector`.

**Why the remainder has no complete fix.** The receipt of a selector order says that no file holds a revision that was superseded before `saved`. If the missed write is an update, the full copy holds such a revision as its leaf.
It cannot store the successor, and dropping the leaf alone would make it answer that a saved document is absent. The wait is needless only if every missed write is a create, which the copy does not track.

**Closed in 0.5.0.** That argument was wrong: one copy's answer is no quorum. The full copy now [drops the match and refetches the document later](../rules-in-the-purge-log.md).
`RuleStorageTest.fullCopyDropsASupersededMatchAndFetchesItsSuccessorLater` tests it, and the expected failure is an ordinary test.
