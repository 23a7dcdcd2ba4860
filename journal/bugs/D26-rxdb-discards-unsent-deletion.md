# D26: a check discarded the unsent deletions of a paused RxDB replication

**Found by** an independent test, run by a model.

**Symptom.** A document that the user deleted during `pause()` stayed on the server.

**Cause.** The helper cleaned up all tombstones after `awaitInSync()`, which resolves at once while paused.

**Fix.** The helper dates its own tombstones to 1970, and cleans up only those.

**Test.** `conformance/rxdb-purges.test.js`: "keeps the unsent deletions of a paused replication".
