# D150: the edit of a retained `RxDocument` uploads a purged record

**Found by** an independent test, run by a model.

**Symptom.** After a check had removed a record that the device created, `patch` stored it again, and the helper uploaded it.

**Cause.** RxDB stores an edit of an absent row as a creation.

**Fix.** The helper reads the row before each edit, and refuses the edit of an erased one with 409. An incremental write gets 410, because RxDB repeats it after 409.

**Test.** `conformance/rxdb-purges.test.js`.

**Cost.** One local read for each batch of edits.
