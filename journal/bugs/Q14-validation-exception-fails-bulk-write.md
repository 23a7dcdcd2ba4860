# Q14: one exception of a validation fails a whole `_bulk_docs`

**Found by** an independent test, run by a model.

**Symptom.** The response was 500 without rows, although the other documents were stored.

**Cause.** `EditBatch` took every 5xx for an unknown outcome.

**Fix.** `script_error` is the row of its document, and `forbidden` with `new_edits=false`.

**Test.** `ResolvedValidationTest.anExceptionFailsOnlyTheRowOfItsDocument`.

**Cost.** A replicator skips a document on which the validation throws, as with CouchDB.
