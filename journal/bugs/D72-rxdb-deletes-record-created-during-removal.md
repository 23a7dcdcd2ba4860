# D72: the RxDB helper deletes a document that was created just after it removed the purged one

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** The check that removed a purged document also deleted its successor under that id, before any upload.

**Cause.** A concurrent push had changed the sync record, so its deletion got 409. The successor then counted as an edit of the purged base.

**Fix.** The sync record does not outlive its erased document.

**Test.** `conformance/rxdb-purges.test.js`.
