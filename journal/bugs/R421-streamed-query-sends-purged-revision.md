# R421: a streamed `_find` or search sent a superseded revision after its removal

**Found by** an independent test on real processes, run by a model. No release had the defect.

**Symptom.** During a slow download, a document's sort field was corrected, and its earlier revision was purged or erased by a `leaves_only` order. The response still had that revision, from its temporary file.

**Cause.** `SupersededRowFilter` took a revision with a descendant for unpurged, which the purge of a non-leaf leaves true. And an `erased` `leaves_only` order has no selector against which to test the content.

**Fix.** It tests the revision's covers. When a query begins to retain rows, it also reads how many selectors each shard has erased, and sends no superseded revision from a shard whose count has changed.
Refusing after any such order would need no first read, but would fail these queries for the life of the database.

**Tests.** `StreamedFindTest.returnsNoSupersededRevisionThatIsRemovedOrUnreadable` and `selectorThatWasErasedBeforeTheQueryWithholdsNoRow`.

**Cost** (reasoned). One more message to each node for a query that spools rows, and for each batch with a moved row. The message needs feature level 6, like the superseded rows.
