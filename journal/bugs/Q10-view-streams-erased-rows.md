# Q10: a view sends the rows of an erased document

**Found by** an independent test, run by a model.

**Symptom.** A slow client received the id, key and value of a document after its receipt said `erased`.

**Cause.** `ViewRenderer` kept a page of rows for as long as the client took to read them.

**Fix.** [The reader keeps only a position](../checked-inputs.md) between batches, and reads the holds for each.

**Test.** `BatchBoundaryTest.aLaterBatchReflectsEveryChangeBeforeIt`.

**Cost.** With `include_docs`, a batch ends after 4 MiB of documents, and the next one scans the index again.
