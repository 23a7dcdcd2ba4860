# D371: RxDB sends a stub for an attachment that the server lacks

**Found by** an independent test, run by a model.

**Symptom.** After a restore, an edit kept the restored attachment, and the next pull deleted the only instance of the newer one. An attachment that reverted an upload without a response was lost in the same way. The edit of a document that was newer than the backup got `missing_stub`.

**Cause.** RxDB omits the data of an attachment whose digest is in its replication state, whatever the server has.

**Fix.** The helper sends a stub only if the base records that local content, and the winner has it or a later one. Otherwise it reads the data, and calls the push modifier again.
Sending all data with each edit was rejected: it would overwrite the original with what a pull modifier has derived from it.

**Test.** `conformance/rxdb-purges.test.js`: "an edit of RxDB uploads the attachments that a restore has replaced or removed" and "RxDB uploads an attachment that reverts an upload without a response".

**Cost.** None.
