# N190: an old conflict let a device return an ancestor of a purged leaf

**Found by** an independent test of the fixes for document edits on real processes, run by a model.

**Symptom.** A document had a resolved conflict. A device pulled generation 11. After 1,200 edits the leaf was purged. The device pushed generation 11, which became the winner.

**Cause.** The test for stemmed ancestors applied only to a history that attaches to no tree. The short branch is never stemmed, so the history attached to its root.

**Fix.** `StemmedAncestors` tests every replicated revision, unless it descends from a leaf, or from a revision that the last purge spared as a leaf. The purge records those in markers.
Without them, a purge of a long branch would refuse every later conflict of the short one. Samples cannot replace the markers: they miss a branch that arrives after its parent was stemmed.

**Open.** Covers do not record their branch. If those of other purged branches fill every generation from the ancestor up to the purged revision's stored history, it is still admitted.
No fix was built. It needs the end of each purged history, which existing covers lack.

**Cost** (reasoned, not measured). One cover for each leaf that a purge spares below the purged history. Below that history, a device's real edit of a revision that was superseded before the purge looks like
an ancestor, and gets 403.

**Tests.** `RandomPurgeHistoryTest.noAncestorOfAPurgedRevisionIsAdmitted` and `everyDescendantOfASparedLeafIsAdmitted`. Open part: `expectedFailureCoversOfAnotherBranchHideNoStemmedAncestor`.
