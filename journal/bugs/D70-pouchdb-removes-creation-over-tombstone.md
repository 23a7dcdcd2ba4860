# D70: the PouchDB helper removes a document that was created over a purged tombstone

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** A check deleted the only instance of a new record, without a report.

**Cause.** PouchDB stores such a creation as a child of the tombstone. The helper marked only revisions of generation 1 as creations, so it saw an edit of a purged revision.

**Fix.** Every creation is marked.

**Test.** `conformance/pouchdb-purges.test.js`.
