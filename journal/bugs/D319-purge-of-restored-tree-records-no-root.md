# D319: `restore --keep` returned a purged revision that a device had resent

**Found by** an independent test on real processes, run by a model.

**Symptom.** A device resent a document that a restore had discarded, and a backup held that copy. The original was restored and purged. The restore of the backup listed the same revision as a conflict, and `--keep` stored it.

**Cause.** The purge of a restored tree recorded only its life, and the resent copy is a life of another timeline. It is the reverse of [N410](N410-keep-returns-purged-content.md).

**Fix.** A `_purge` or an order by ids that removes every leaf also records the root of each restored tree, in a form that 0.5.0 reads.
The root is the oldest revision outside the archive, so a backup whose history ends before a long tree's latest revisions is still listed.

**Still open: selector orders.** Their targets carry no revision, and each copy merges the same covers. Recording the root in that merge would reach them,
but would change the state that a copy of 0.5.0 computes from the same purge. What is left to try is a root hash in each target, at a feature level. The restore lists the document, and omits it unless the operator keeps it.

**Test.** `TimelinesTest.purgeOfARestoredTreeIsNoConflictWithTheCopyThatADeviceResent`, which ends with the expected failure.

**Cost** (from the encoding). About 9 bytes in the registry entry of each purged document that a restore had loaded.
