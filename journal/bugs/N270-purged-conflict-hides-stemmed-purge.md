# N270: a device returned the parent of a purged, stemmed revision

**Found by** an independent test of the fix for N190, run by a model. 0.3.0 refused this push.

**Symptom.** A stemmed revision of generation 3 and a conflict of generation 2 were purged. A device then pushed the parent of the former, and it was served.

**Cause.** A purge of a stemmed revision has no history, so it stored no truncation marker. The cover of the conflict hid the gap.

**Fix.** A gap precedes every purged, unknown revision that lies below a cover with a known epoch, such as its stem boundary.

**Cost** (reasoned, not measured). A purge of a revision that never existed, at a stemmed generation, also refuses such old revisions.

**Test.** `RandomPurgeHistoryTest.purgedConflictHidesNoAncestorOfAPurgedStemmedRevision`.
