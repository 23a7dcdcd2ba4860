# N78: design documents that together exceed the index limit are stored

**Found by** an independent test of the fix for H12, run by a model.

**Symptom.** One `_bulk_docs` got 503, stored all its design documents, and one never got its indexes.

**Cause.** Each edit was checked against the same metadata.

**Fix.** Each check also counts the new indexes of the node's unfinished edits. The first fix queued them, which caused [N150](N150-queued-design-edit-outlasts-revocation.md).
An edit then reserves its indexes on a majority of the metadata voters too (`IndexArbiter`), so any two edits meet on one. Without a majority it gets 503, and stores nothing.
An earlier version asked one node, and proceeded without its answer, so both edits were stored while that node failed.

**Rejected.** A reservation in the metadata needs two more Raft commands, and would delay an edit as in N150.

**Cost.** Near the limit, an edit can get 413 because of a concurrent one that then fails, or for 30 s after the node of one has failed.
An index change takes one more round trip and linearizable read for each voter of that majority (reasoned, not measured). The node protocol has two more methods.

**Tests.** `DesignEditTest.concurrentEditThatExceedsTheIndexLimitIsNotStored`, `concurrentEditsThroughTwoNodesStoreNoDocumentAboveTheIndexLimit`,
`concurrentEditsStoreNoDocumentAboveTheLimitWhileOneNodeFails` and `indexChangeWithoutAMajorityOfArbitersIsNotStored`.
