# N78: design documents that together exceed the index limit are stored

**Found by** an independent test of the fix for H12, run by a model.

**Symptom.** One `_bulk_docs` got 503, stored all its design documents, and one never got its indexes.

**Cause.** Each edit was checked against the same metadata.

**Fix.** Each check also counts the new indexes of the node's unfinished edits. The first fix queued them, which caused [N150](N150-queued-design-edit-outlasts-revocation.md).
An edit then reserves its indexes on the first responsive node of shard 0 too (`IndexArbiter`), which sees the edits of all nodes. If that node does not answer within 1 s, the edit proceeds.
So two edits can still both be stored during such a fault. The limit then holds, and the second gets a 503 that says that it is saved.

**Rejected.** A reservation in the metadata needs two more Raft commands, and would delay an edit as in N150.

**Cost.** Near the limit, an edit can get 413 because of a concurrent one that then fails, or for 30 s after the node of one has failed.
An index change takes one more round trip and linearizable read (reasoned, not measured). The node protocol has two more methods.

**Tests.** `DesignEditTest.concurrentEditThatExceedsTheIndexLimitIsNotStored` and `concurrentEditsThroughTwoNodesStoreNoDocumentAboveTheIndexLimit`.
