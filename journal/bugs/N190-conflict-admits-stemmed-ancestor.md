# N190: an old conflict let a device return an ancestor of a purged leaf

**Found by** an independent test of the fixes for document edits on real processes, run by a model.

**Symptom.** A document had a resolved conflict. A device pulled generation 11. After 1,200 edits the leaf was purged. The device pushed generation 11, which became the winner.

**Cause.** The test for stemmed ancestors applied only to a history that attaches to no tree. The short branch is never stemmed, so the history attached to its root.

**Fix.** `StemmedAncestors` tests every replicated revision, unless it descends from a leaf, or from a revision that [was a leaf after the purge](N220-old-purge-refuses-conflict.md).
Without that exception, a purge of a long branch would refuse every later conflict of the short one. Samples cannot replace it: they miss a branch that arrives after its parent was stemmed.

The first version looked only for a generation without a cover, which the covers of another purged branch could hide. A purge now also marks the generation at which its history ends, unless that revision is already covered.

**Replaced in 0.5.0** by the [ancestry bound](../ancestry-bound.md). The purges of earlier releases had no marker, and two adjoining branches could hide their gap. Each of them now counts as a gap in a stemmed document, at the price of [N220](N220-old-purge-refuses-conflict.md).

**Rejected on paper.** Refusing every revision more than `_revs_limit` generations below a purged one. It refuses the devices of documents whose conflicts are purged regularly, and fails once the limit is raised.

**Cost** (reasoned, not measured). One cover for each purged history that was stemmed. Below that history, a device's real edit of a revision that was superseded before the purge looks like
an ancestor, and gets 403.

**Tests.** `RandomPurgeHistoryTest.noAncestorOfAPurgedRevisionIsAdmitted`, `noAncestorOfSeveralPurgedBranchesIsAdmitted`, `coversOfAnotherBranchHideNoStemmedAncestor` and `everyDescendantOfASparedLeafIsAdmitted`.
For earlier releases: `coversOfAnEarlierReleaseHideNoStemmedAncestor`.
