# D151: the RxDB helper removes a creation over an unsent deletion

**Found by** an independent test, run by a model.

**Symptom.** After a purge of the former record, a check removed the only instance of the new one, without a report.

**Cause.** The helper inferred a creation from a base that is a tombstone.

**Fix.** The write of a creation stores an id in `_meta`, and the record names the last one that the server has stored. The document is kept and reported. It is not uploaded, because it may undo the deletion of the purged record.

**Test.** `conformance/rxdb-purges.test.js`.

**Cost.** None.
