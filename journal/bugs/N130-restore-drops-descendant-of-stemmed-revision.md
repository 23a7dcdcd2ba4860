# N130: a purge of an old revision made a restore drop the document

**Found by** an independent test of restores on real processes, run by a model.

**Symptom.** A backup held generation 10. After 1,100 updates, generation 1 was purged, which spared the leaf. The restore silently omitted the document.

**Cause.** A purge of a stemmed revision covers its subtree. The stem boundary that spares the current leaf was above the backup's leaf.

**Fix.** If only a subtree cover removes a backup's leaf, and a later cover lies above it, the restore gives that leaf a boundary of its own. If a purged revision may descend from the leaf, or the subtree's root may have been purged as a leaf, the restore lists the document as ambiguous instead.

A purge of a stemmed revision covers none of its ancestors, which are unknown, so a backup that held one as its leaf restored it. The restore now lists that document as ambiguous,
if the leaf is below an unknown revision that was purged since the backup, and a cover such as a stem boundary lies above that revision.

**Cost** (reasoned, not measured). One more cover for a spared leaf. A purge of a revision that never existed, at a stemmed generation, also makes such a restore ambiguous.

**Tests.** `RestoreMergeTest.purgeOfAStemmedAncestorSparesTheLeafOfABackup`, `purgeOfAStemmedAncestorAndOfItsBranchIsAmbiguous`, `ancestorOfAPurgedStemmedRevisionIsNotRestored`
and `purgeOfAnUnknownRevisionThatCannotBeStemmedIsNotAmbiguous`.
