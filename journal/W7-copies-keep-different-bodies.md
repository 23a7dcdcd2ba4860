# Copies kept different bodies of one revision

**Found by** an independent test of client histories, run by a model.

**Symptom.** A `new_edits=false` write reached one copy. The client repeated it with the same `_rev` and another body. The copies served different bodies for good, and reported convergence.

**Cause.** A leaf's digest took its revision id as the hash of its content, which a replicated id is not.

**Fix.** A replicated leaf stores a stamp of its proposal: the wall-clock time and 20 random bits. The digest includes it, and a merge keeps the content with the higher stamp and fetches its chunks.
No copy accepts a proposal of a revision that it holds, so an unsaved instance was proposed before the saved one completed.

| Rejected on paper | Why |
|---|---|
| A content hash as the tie-break | It selects the unsaved body in half of the cases |
| The body on two copies | A merge sees only two copies, and a read would have to wait for the third |

The copies always converge. They converge on the unsaved body only if the two attempts overlap, or if their proposers' clocks differ by more than the time between them.
Copies that diverged under an earlier release have no stamps; `verify` reports them, and the next update replaces both bodies.

**Cost.** 9 bytes in each replicated leaf, in data files and backups. Stored leaves keep their digests.

**Test.** `AttachmentTest.copiesConvergeOnTheSavedContentOfAReplicatedRevision`.

`OpenEditBugTest.savedBodyWinsWithClockSkew` is expected to fail. The same history with equal clocks passes. Overlapping attempts have no test.
