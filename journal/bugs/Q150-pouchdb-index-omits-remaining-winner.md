# Q150: PouchDB's `find` omits the remaining winner

**Found by** an independent test, run by a model.

**Symptom.** After the removal of a purged winner, an index on a boolean or null value, or on a name with punctuation, lacked the document.

**Cause.** The helper stored the plain body where the adapter's indexes read an encoded one.

**Fix.** It encodes the body.

**Test.** `conformance/pouchdb-purges.test.js`.

**Cost.** None.
