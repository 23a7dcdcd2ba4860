# D152: the PouchDB helper guesses the outcome of an upload

**Found by** an independent test, run by a model.

**Symptom.** After a refused or failed push and a purge, a check removed the only instance of a creation. Conversely, it kept an uploaded and purged creation if the id had an earlier purge. By reading, a crash between a creation and its marker had the first effect too.

**Cause.** The marker was deleted before the upload, if `_purge_diff` predicted its success from a history of one revision.

**Fix.** The marker stays until `_revs_diff` shows the revision. The helper asks after each batch of a replication, and at each check. A pending marker precedes the write.

**Test.** `conformance/pouchdb-purges.test.js`.

**Cost.** One more local transaction for a creation, and one `_revs_diff` for each replicated batch while a pushed creation is unconfirmed. A creation that is purged before that answer is kept and reported.
