# X51: a repeated purge by key of a design document skips the fence

**Found by** a review of the code, by a model.

**Symptom.** An erasure order that resumes can finish the purge of a design document while some nodes still have its definitions. Only the simulator has shown it.

**Cause.** A resumed order knows only keys. `IndexSynchronizer` recognizes a design document by the cached definitions, which the first attempt may have removed on this node alone.

**Fix.** The submission already records whether an order names a design document. After its purges, such an order commits one fence, which waits for every node,
and then removes the definitions that its targets still have in that state. The second step covers a node whose cache lacked them.

**Rejected.** A fence for every purge by key would cost metadata commits for ordinary documents.

**Cost.** One metadata commit for each attempt of an order that names a design document.

**Test.** `ErasureOrderTest.resumedOrderForADesignDocumentIsNotSavedFromTheCache`, which restarts the order's node, and `repeatedOrderForADesignDocumentIsNotSavedFromTheCache`. They replace an expected failure that demanded the rejected fence.
`OrderEvidenceTest.orderRemovesAnIndexThatItsNodeDidNotKnow` asserted that the index remained at `saved`, which was this bug; it now asserts that it is gone by then.
