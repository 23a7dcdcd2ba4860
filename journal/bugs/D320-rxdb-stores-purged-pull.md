# D320: RxDB stores a pull after a check has deleted its record, and uploads the purged document

**Found by** an independent test, run by a model.

**Symptom.** RxDB deferred a pull during a slow upload or modifier. The document was purged, and a check ran. After `replication.remove()`, or through a second replication, the device uploaded it as a creation.
A device without a push kept it, although the receipt counted no unconfirmed device.

**Cause.** The helper recorded a download when it arrived, and again from an event after RxDB's write. A check could delete the record in between, and nothing else marked an inserted pull, because RxDB discards its `_meta.o`.

**Fix.** A pull is recorded and written under the lock that a check holds while it replaces a document, its state and its record. The write is refused if a check has discarded that download.
A purged document that a replication without the helper has pulled is kept and reported.

**Test.** `conformance/rxdb-purges.test.js`, and the step `purgeDuringPull` of the device model.

**Cost.** One more local read for each batch of pulls. The pulls of one collection are stored one batch at a time.
