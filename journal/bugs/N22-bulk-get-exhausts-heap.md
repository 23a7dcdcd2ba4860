# N22: a small `_bulk_get` exhausts the heap

**Found by** an independent test of the core, run by a model.

**Symptom.** 300 ancestors of a document with 100 leaves and 1,000 generations stopped a node with a 1 GB heap.

**Cause.** A group of rows was sized by content bytes, but each row renders every leaf with its history.

**Fix.** Groups count histories too, and a batch ends after the row that reaches 4 MiB.

**Cost.** The rest of such a group is read again. One row is still rendered whole.

**Test.** `AttachmentRoutesTest.bulkGetBoundsABatchOfLongHistories`.
