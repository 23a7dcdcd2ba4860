# N23: rows of a replicated `_bulk_docs` are out of order

**Found by** an independent test of the core, run by a model.

**Symptom.** The rows of malformed documents came last.

**Cause.** They were kept in a separate list, without their position.

**Fix.** They are kept by their index.

**Cost.** None.

**Test.** `AttachmentRoutesTest.rowsOfRefusedReplicatedDocumentsAreInRequestOrder`.
