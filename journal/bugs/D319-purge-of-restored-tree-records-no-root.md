# D319: `restore --keep` returned a purged revision that a device had resent

**Found by** an independent test on real processes, run by a model.

**Symptom.** A device resent a document that a restore had discarded, and a backup held that copy. The original was restored and purged. The restore of the backup listed the same revision as a conflict, and `--keep` stored it.

**Cause.** The purge of a restored tree recorded only its life, and the resent copy is a life of another timeline. It is the reverse of [N410](N410-keep-returns-purged-content.md).

**Fix.** A `_purge` or an order by ids that removes every leaf also records the root of each restored tree, in a form that 0.5.0 reads.
The root is the oldest revision outside the archive, so a backup whose history ends before a long tree's latest revisions is still listed.

**Second fix.** The targets of a selector order carry no revision. From feature level 6, each copy adds the roots of its own state to the covers of a target (`RuleReplica`).
Below that level it adds none, because a copy of 0.5.0 would compute another state. The restore then lists the document, and omits it unless the operator keeps it.

**Tests.** `TimelinesTest.purgeOfARestoredTreeIsNoConflictWithTheCopyThatADeviceResent` and `RestoreTimelineTest.selectorOrderThatPurgedARestoredTreeIsNoConflictWithItsResentCopy`.

**Cost** (from the encoding). About 9 bytes in the registry entry of each purged document that a restore had loaded. Each copy reads each target of a selector order once more.
