# N292: after a restore, a device returned the parent of a purged, unknown revision

**Found by** an independent test of the fix for N271, run by a model. It is a regression of that fix.

**Symptom.** Generation 7 was purged while the database held only generation 1. A later backup with a stemmed history and a conflict was restored. A device pushed generation 6, and it was served.

**Cause.** An unknown revision counts as stemmed only below a cover such as a stem boundary. The purge had found no stemmed leaf, and the restore added no boundary.

**Fix.** A restore adds the boundaries that the purges of unknown revisions since the backup would have stored for its leaves.

**Cost** (reasoned, not measured). That of the same purge after the restore: two covers for each stemmed leaf, and the refusals of [N270](N270-purged-conflict-hides-stemmed-purge.md).

**Test.** `RandomPurgeHistoryTest.restoreOfAStemmedHistoryAdmitsNoAncestorOfAPurgedUnknownRevision`.
