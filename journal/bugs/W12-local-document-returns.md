# W12: a deleted local document returned

**Found by** an independent test that checked client histories, run by a model.

**Symptom.** An unsaved write on a cut-off copy replaced a later, saved deletion, and the revision `0-N` decreased.

**Cause.** The winner rule prefers any live leaf to a tombstone.

**Fix.** A client's deletion stores a marked tombstone. Among the live leaves and the marked tombstones, the highest generation wins. Letting every tombstone compete was rejected: one that only removes a losing leaf would hide the saved winner after a crash.

**Cost** (reasoned, not measured). 12 bytes in the tombstone.

**Test.** `LocalDocumentsTest.unsavedWriteDoesNotUndoADeletion`.
