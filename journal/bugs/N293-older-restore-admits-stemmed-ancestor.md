# N293: after the restore of an older backup, a device returned an ancestor of a purged, stemmed revision

**Found by** an independent test with random purges and restores on real processes, run by a model.

**Symptom.** A stemmed revision was purged, and a backup with a short conflict branch was restored. A device's push of an ancestor of the purged revision was admitted.

**Cause.** An unknown revision counted as stemmed only below the history of a current leaf. The restore had removed that leaf.

**Fix.** It also counts below a stem boundary, which a restore keeps. The hash of a boundary looks like any cover, so a marker now records its generation.
The boundaries of 0.3.0 have no marker, and are recognized if they lie above every named revision. Below another purged branch they are not. A registry scan therefore marks the purges that count as stemmed only through a current leaf.

**Replaced in 0.5.0** by the [ancestry bound](../ancestry-bound.md), which also holds if 0.3.0 ran the restore or exported the registry.

**Rejected on paper.** Counting every cover with a known epoch. Purges of an unknown revision and of a later conflict would then refuse conflicts within a complete history.

**Cost** (reasoned, not measured). One more cover for each generation with a boundary. The refusals below a purged, stemmed revision outlast a restore.

**Test.** `RandomPurgeHistoryTest.restoreOfAnUnstemmedHistoryAdmitsNoAncestorOfAPurgedStemmedRevision`.
For earlier releases: `restoreByAnEarlierReleaseAdmitsNoAncestorOfAPurgedStemmedRevision`.
