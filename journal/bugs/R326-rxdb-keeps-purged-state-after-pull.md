# R326: RxDB's replication state keeps a purged body after an interrupted pull

**Found by** the device model, run by a model. It depended on timing.

**Symptom.** A pull replaced a purged document, and the replication ended before it wrote the state. The next check was confirmed, and the state still had the purged body.

**Cause.** The check asked only about the base and the document. It removed an outdated state only if that preceded an upload.

**Fix.** It also removes a state that differs from the base of the document.

**Test.** `conformance/rxdb-purges.test.js`.

**Cost.** None.
