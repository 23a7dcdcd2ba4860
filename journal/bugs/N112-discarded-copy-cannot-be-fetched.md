# N112: a remounted directory below its disk reserve discarded a complete copy

**Found by** an independent test of [an attempted fix](K7-remounted-directory-returns-unsaved-match.md) on real processes, run by a model. No release had the bug.

**Symptom.** After a selector order and a failed mount, a node started on its real directory, which lacked no change but was below `storage.disk_reserve`.
It held 0 of 1,000 documents, and `/_up` answered 503 until space was freed.

**Cause.** Recovery discarded the copy without checking that there was space to fetch it again.

**Fix and cost.** [The discard is reverted](N111-discarded-copy-loses-saved-changes.md).

**Test.** `LateWriteTest.remountAfterAnOrderRecoversSavedChangesThatBothPeersLack` shows that the copy is retained. It does not fill the disk.
