# D416: RxDB does not upload another type of an attachment with the same data

**Found by** an independent test, run by a model.

**Symptom.** `putAttachment` with the same bytes and another `type` left the server's type, which the next pull restored.

**Cause.** The record had only the digest of each local attachment, so the upload sent a stub.

**Fix.** It has the type too.

**Test.** `conformance/rxdb-purges.test.js`: "RxDB uploads another type of an attachment with the same data".

**Cost.** None.
