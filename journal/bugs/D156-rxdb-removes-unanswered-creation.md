# D156: the RxDB helper removes a creation whose upload failed, if the id is then purged

**Found by** a review of the device model's exemptions, by a model.

**Symptom.** The upload of a creation fails without a response. Another client creates the same id, which is wholly purged before the device syncs again. A check removes the device's document without a report.

**Cause.** A whole purge leaves only a generation, so the server cannot tell whether it had stored the upload. The helper assumes that it had.

**Open.** Keeping and reporting the document, as the PouchDB helper does, is a change of one condition in `selectAction`. But then every device that loses a response before an erasure keeps the erased record, and stays unconfirmed until the application deletes it.
The test "does not write a purged document back after a lost response or a reset checkpoint" requires the removal, and would have to be replaced.

**Test.** `conformance/rxdb-purges.test.js`, as an expected failure.
