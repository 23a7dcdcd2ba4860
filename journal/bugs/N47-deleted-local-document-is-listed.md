# `_local_docs` listed a deleted local document

**Found by** an independent test of the fix of W12 on real processes, run by a model.

**Symptom.** GET was 404, but `_local_docs` had a row with the body of an unsaved write, and counted it.

**Cause.** Only `LocalDocuments` applied the write order. The id index, the count and the rows used the winner, which preferred any live leaf.

**Fix.** `Document` sorts the leaves of a local id by write order, so the winner is the last write everywhere.

**Cost.** None. Earlier releases stored no marked tombstone, so their documents keep their order.

**Test.** `LocalDocumentsTest.unsavedWriteDoesNotUndoADeletion`.
