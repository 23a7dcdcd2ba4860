# N301: the restore of a later backup makes an older one ambiguous

**Found by** an independent test of the fix for N292, run by a model.

**Symptom.** After a purge of an unknown revision and the restore of a stemmed history, an older backup gets `ambiguous_ancestry`. Release 0.3.0 dropped the document silently.

**Cause.** That fix stores a stem boundary in the restore, so the unknown revision counts as a possible descendant of the older leaf. It may be one.

**Open, with no attempt yet.** The fix stays, because N292 returned purged content, and this refusal precedes any effect.

**Test.** `RandomPurgeHistoryTest.expectedFailureRestoreOfALaterBackupLeavesAnOlderOneUnambiguous`.
