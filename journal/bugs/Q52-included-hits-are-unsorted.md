# Q52, Q300: a search with `include_docs` returned unsorted hits, and then omitted hits

**Found by** an independent test, run by a model (Q52); a reading of its fix by a model (Q300). No release had that fix.

**Symptom.** During updates, a hit had the sort values of its new revision at the rank of its former one. After the first fix, a document that matched throughout was missing.

**Cause.** The response streams in batches, and matched a changed document again without a check of its position. The first fix dropped a hit that no longer sorted between its neighbors.

**Fix.** `RankedHitCursor` sorts each batch by its current revisions, so a page of one batch is complete, sorted and current.
A hit that moved into another batch kept its `rev` and `order` with the current `doc`, which reopened [Q18](Q18-search-hit-mixes-revisions.md). It now has the document that ranked it.

**Tests.** In `SearchHitOrderTest`: `pageIsCompleteAndSortedByItsDocumentsDuringUpdates`, `hitThatMovesIntoAnotherBatchKeepsItsRank` and `movedHitHasNoSortValueOfAPurgedRevision`.

**Cost.** One quorum read for each hit that moves into another batch.
