# N78: design documents that together exceed the index limit are stored

**Found by** an independent test of the fix for H12, run by a model.

**Symptom.** One `_bulk_docs` got 503, stored all its design documents, and one never got its indexes.

**Cause.** Each edit was checked against the same metadata.

**Fix.** A node runs the index changes of one database in sequence, and checks each in its turn. Concurrent edits through different nodes can still both be stored; the one above the limit gets 503.

**Cost.** One more metadata read for each index change.

**Test.** `DesignEditTest.concurrentEditThatExceedsTheIndexLimitIsNotStored`.
