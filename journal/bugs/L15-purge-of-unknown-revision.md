# A purge of an unknown revision removed a leaf that it had listed as remaining

**Found by** an independent test of client histories, run by a model.

**Symptom.** A child of the saved leaf reached one copy, which was cut off. A purge of the child answered 201 with the parent in `remaining`. When the copy returned, the parent vanished.

**Cause.** A merge covered the ancestors of every covered leaf, and let a covered leaf supersede its parent. Two tests asserted that result.

**Fix.** The second phase proves that two copies lacked the revision, so it was never saved. A leaf that only such a cover removes now supersedes and covers nothing, and its parent returns from the peers.
The first phase raises the versions of the remaining leaves, or that parent could count as stemmed.

Omitting the ancestors in the first phase too is unsafe. That phase may reach one copy while the other two save the revision; it would then remove the revision and expose the parent on a lagging copy.
So the first phase of an unknown revision only refuses edits, and removes no leaf.

**Cost.** None in speed or format.

**Tests.** `ConcurrentEditTest.purgeOfARevisionThatTheQuorumLacksSparesItsRemainingParent`, `EditRulesTest.removingARevisionThatTheQuorumLackedSparesItsAncestors` and
`unsavedPurgeOfAnUnknownRevisionDoesNotExposeItsAncestors`.
