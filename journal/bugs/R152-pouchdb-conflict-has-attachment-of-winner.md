# R152: a PouchDB conflict keeps the attachment of a purged winner

**Found by** a reading of the code by a model.

**Symptom.** A pull stored a conflict with the bytes of the server's winner. The helper corrected that only when it removed a leaf, so an edit of the conflict kept them.

**Cause.** PouchDB's replicator requests a changed attachment without `rev`.

**Fix.** If the digest of pulled bytes differs from the server's, the helper fetches the leaves before the write returns, or else at the next check.

**Test.** `conformance/pouchdb-purges.test.js`.

**Cost.** None.
