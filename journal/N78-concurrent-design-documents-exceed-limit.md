# N78: design documents that together exceed the index limit are stored

**Found by** an independent test of the fix for H12, run by a model.

**Symptom.** One `_bulk_docs` got 503, stored all its design documents, and one never got its indexes.

**Cause.** Each edit was checked against the same metadata.

**Fix.** Each check also counts the new indexes of the node's unfinished edits. The first fix queued them, which caused [N150](N150-queued-design-edit-outlasts-revocation.md). Concurrent edits through different nodes can still both be stored; the one above the limit gets 503.

**Cost.** Near the limit, an edit can get 413 because of a concurrent one that then fails.

**Test.** `DesignEditTest.concurrentEditThatExceedsTheIndexLimitIsNotStored`.

**Still open** across nodes: `DesignEditTest.concurrentEditsThroughTwoNodesStoreNoDocumentAboveTheIndexLimit` is expected to fail. The limit holds, and the 503 says that the document is saved; delete it or another one.
A fix needs a reservation in the metadata that expires if the write fails. It was not attempted.
