# N272: a stemmed conflict let an unsaved child survive a repeated purge

**Found by** an independent test of the fix for N210, run by a model.

**Symptom.** That of [N210](N210-repeated-purge-spares-unsaved-child.md), if the history of the remaining leaf was stemmed.

**Cause.** Such a leaf may descend from the purged revision, so the purge of the last known descendant stored no marker.

**Fix.** That purge stores the marker, and a stem boundary for each such leaf, as a first purge does. With the boundary, a restore drops no ancestor of that leaf silently.

**Cost** (reasoned, not measured). One more cover for each such leaf.

**Tests.** `RandomPurgeHistoryTest.repeatedPurgeRemovesAnUnsavedChild` and `repeatedPurgeSilentlyDropsNoAncestorOfAStemmedLeaf`.
