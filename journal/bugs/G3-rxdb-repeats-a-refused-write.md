# G3: RxDB wrote an erased record back, and now repeats the refused write

**Found by** independent tests with an unmodified RxDB 17, run by models.

**Symptom on 0.4.0.** RxDB sends an edit of a missing document as a creation, so the server stored the erased record again.

**Fix.** An order stands until its release, and refuses that creation with 403.

**Remains.** RxDB takes the `forbidden` row for a failed push, and repeats its batch without a limit. An edit of another patient never reached the server.
Within 2 s of the release, the repeated write stored the record as a new revision. PouchDB skips a refused revision instead.

A `fetch` that removes the `forbidden` rows prevented both. A later edit on the device still stored the record after the release.

**Not tried.** A `conflict` row might make RxDB fetch the server's state, but would hide the order's id from every other client. The [purge helper](../purges-on-devices.md) removes the cause instead, for applications that use it.

**Test.** `conformance/` checks the refusal with PouchDB. `devices.test.js` runs RxDB with the helper.
