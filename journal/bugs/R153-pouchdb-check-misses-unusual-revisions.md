# R153: a PouchDB check misses a hash in upper case, and fails for a very long id

**Found by** a reading of the code by a model.

**Symptom.** A device kept a purged revision with such a hash, and confirmed. An id of 70,000 characters, or a generation above the limit, failed every check.

**Cause.** The server answers in lower case, and rejects the whole request for the other two.

**Fix.** The helper compares in lower case, and omits what the server cannot have stored.

**Test.** `conformance/pouchdb-purges.test.js`.

**Cost.** None.
