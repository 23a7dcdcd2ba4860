# N130: a purge of an old revision made a restore drop the document

**Found by** an independent test of restores on real processes, run by a model.

**Symptom.** A backup held generation 10. After 1,100 updates, generation 1 was purged, which spared the leaf. The restore silently omitted the document.

**Cause.** A purge of a stemmed revision covers its subtree. The stem boundary that spares the current leaf was above the backup's leaf.

**Fix.** If only a subtree cover removes a backup's leaf, and a later cover lies above it, the restore gives that leaf a boundary of its own. If a purged revision may descend from the leaf, or the subtree's root may have been purged as a leaf, the restore lists the document as ambiguous instead.

A purge of a stemmed revision covers none of its ancestors, which are unknown. A backup that holds one of those as its leaf still restores it; no fix was attempted (`RestoreMergeTest.expectedFailureAncestorOfAPurgedStemmedRevisionIsNotRestored`).

**Cost** (reasoned, not measured). One more cover for such a leaf.

**Test.** `RestoreMergeTest.purgeOfAStemmedAncestorSparesTheLeafOfABackup` and `purgeOfAStemmedAncestorAndOfItsBranchIsAmbiguous`.
