# N231: a receipt said `erased` while the metadata files held a design document's id

**Found by** an independent test of the core on real processes, run by a model.

**Symptom.** A node without a copy was stopped. An order of a design document became `erased`, and that node's metadata cache still had the id and the indexed fields.

**Cause.** Every node stores the index definitions, but the audit asked only the holders, and only about their shards.

**Fix.** The receipt records `names_design_document`. Such an order also waits until every node has the latest metadata on disk, every voter has replaced the log entries by a snapshot, and the files of earlier voter groups are erased.
A removed node keeps its metadata, so such a receipt lists every removed node in `unerased_disks`, even one that left before the document existed.

**Gaps that a second independent test found.** A failed or repeated index command left the id in the Raft log; it now causes a snapshot too. A purge through a node with outdated metadata left the index defined;
the audit now removes it first (`OrderEvidenceTest.orderRemovesAnIndexThatItsNodeDidNotKnow`).

**Rejected.** Asking every node for every order would let one stopped node of sixty block all receipts.

**Cost** (reasoned, not measured). One optional member of the receipt, and one new message. Such an order waits for every node and for the metadata group; other orders are unchanged.

**Tests.** `OrderEvidenceTest.onlyAnOrderOfADesignDocumentWaitsForANodeWithoutACopy`, `ErasureOrderTest.onlyTheReceiptOfADesignDocumentNamesACleanlyRemovedNode` and `MetadataErasureTest`.
