# Q52, Q300: a search with `include_docs` returned unsorted hits, and then omitted hits

**Found by** an independent test, run by a model (Q52); a reading of its fix by a model (Q300). No release had that fix.

**Symptom.** During updates, a hit had the sort values of its new revision at the rank of its former one. After the first fix, a document that matched throughout was missing.

**Cause.** The response streams in batches, and matched a changed document again without a check of its position. The first fix dropped a hit that no longer sorted between its neighbors.

**Fix.** `RankedHitCursor` sorts each batch by its current revisions, so a page of one batch is complete, sorted and current.
A hit that has moved into another batch keeps the `rev` and `order` that ranked it, with the current `doc`, as CouchDB pairs index rows with documents.
If a purge has removed that revision, the hit has its current values and is out of order: no position among the sent hits is left for it.

**Tests.** In `SearchHitOrderTest`: `pageOfOneBatchIsCompleteAndSortedByItsDocumentsDuringUpdates`, `hitThatMovesIntoAnotherBatchKeepsItsRank` and `movedHitHasNoSortValueOfAPurgedRevision`.

**Cost.** One quorum read for each hit that moves into another batch.
