# N273: a repeated purge dropped a spared sibling from a later backup

**Found by** an independent test of the fix for N210, run by a model. It is a regression of that fix.

**Symptom.** A purge spared two children. A restore left only one, which was purged, and the first purge was repeated. The restore of a later backup silently omitted the other child.

**Cause.** The purged child looked like the last descendant, so the repetition covered the subtree.

**Fix.** A subtree cover with the marker of N210 removes no leaf of a backup: the marker shows that the first purge spared the saved descendants. The restore gives such a leaf a stem boundary.

**Cost** (reasoned, not measured). One more cover for each such leaf.

**Test.** `RandomPurgeHistoryTest.purgesAfterARestoreSpareAChildThatOnlyALaterBackupHolds`.
