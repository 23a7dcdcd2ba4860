# N301: the restore of a later backup makes an older one ambiguous

**Found by** an independent test of the fix for N292, run by a model.

**Symptom.** After a purge of an unknown revision and the restore of a stemmed history, an older backup gets `ambiguous_ancestry`. Release 0.3.0 dropped the document silently.

**Cause.** That fix stores a stem boundary in the restore, so the unknown revision counts as a possible descendant of the older leaf. It may be one.

**Fix.** The restore marks each purge for which it adds a boundary (`UnknownPurgeMarkers`). Such a purge found no stemmed history, and covers no ancestor, so an older backup is restored as it was before the later one.
Devices are still refused, as [N292](N292-restore-admits-ancestor-of-unknown-purge.md) needs. A repetition of the purge that finds a stemmed history overrides the marker.

**Cost** (reasoned, not measured). Up to two more covers for each such purge.

**Test.** `RandomPurgeHistoryTest.olderBackupIsAmbiguousOnlyIfAPurgeFoundAStemmedHistory`.
