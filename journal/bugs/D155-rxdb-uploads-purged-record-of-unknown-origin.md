# D155: RxDB uploads a purged record whose origin the helper has forgotten

**Found by** a reading of the code by a model. The third case showed in the device model test.

**Symptom.** A purged or refused record was uploaded after the device had sent it under another URL of the database, after a schema migration and the release of the order, or after it had won a conflict and its former base was purged.

**Cause.** Records belong to one URL, a denial was identified by a digest that a migration changes, and a conflict replaced the base.

**Fix.** A document with an upload in another URL's records has an unknown origin. A denial also matches its local revision. A record lists the former bases until the edit is uploaded. In each case the document is kept and reported.

**Test.** `conformance/rxdb-purges.test.js`.

**Cost.** None.
