# D156: the RxDB helper removes a creation whose upload failed, if the id is then purged

**Found by** a review of the device model's exemptions, by a model.

**Symptom.** The upload of a creation fails without a response. Another client creates the same id, which is wholly purged before the device syncs again. A check removes the device's document without a report.

**Cause.** A whole purge leaves only a generation, so the server cannot tell whether it had stored the upload. The helper assumed that it had.

**Fix.** The helper keeps, withholds and reports the document, as that of PouchDB does. It removes it only if a pull, a push or a check has seen the upload on the server before the purge. `_purge_diff` no longer needs `purged_generation`.

**Test.** `conformance/rxdb-purges.test.js`. The test "does not write a purged document back after a lost response or a reset checkpoint" required the removal. It now requires the report, and no upload after another reset, an edit and a deletion. The model has lost its exemption.

**Cost.** A device that loses a response before an erasure keeps the record, and stays unconfirmed until the application deletes it. The test "expected failure D156" shows that.

The condition of [D377](D377-delayed-rxdb-creation-follows-purge.md) does not decide it. The purge state changes in the same way whether the purged creation was the device's or another client's, and a purge of an absent id changes it too.
