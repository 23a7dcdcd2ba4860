# A device with a short history brought a purged leaf back

**Found by** an independent test of the clients, run by a model.

**Symptom.** One conflict of a document was purged. A PouchDB with `revs_limit: 3` edited it three times and pushed: the purged content was the winner again.

**Cause.** Only the revisions in the pushed history were tested against the covers, and that history ended above the purged revision.

**Fix.** A history that attaches to no stored tree gets 403 if any exact cover is below its oldest revision.

**What cannot be fixed.** The same device's edits of a remaining leaf, or of a document that was created again after a purge, also get 403. Their request has the same form as that of
a descendant of the purged revision, and a revision id does not reveal its ancestors. The device keeps its data. PouchDB's default limit needs 1,000 offline edits of one document to get there, or [32,000 on the server](N35-purged-conflict-refuses-device-edit.md).

**Test.** `EditRulesTest.refusesAHistoryThatEndsAboveAPurgedRevision`.

## The helper in 0.6.0

The PouchDB helper deleted a document that the device had created under a wholly purged id. It now marks each root that the device creates, until a push reads it while the server could admit it, and keeps and reports a marked one.
A root that was created before the helper started has no mark. The test is "keeps a document that it created under a purged id" in `conformance/pouchdb-purges.test.js`.
