# Thousands of indexes stop all nodes

**Found by** an independent test of access control, run by a model.

**Symptom.** Twelve design documents of 700 indexes made the nodes exit with "Too many open files".

**Cause.** Nothing limited the indexes of a database.

**Fix.** A database has at most 256 indexes. `IndexSynchronizer` checks [the limits](S7-index-definitions-block-revocation.md) before it saves a design document.

**Cost** (reasoned, not measured). One linearizable read for each edit that changes indexes.

**Test.** `DesignEditTest.designDocumentAboveIndexLimitsIsNotStored`.

**Second fix.** Every index segment stayed open, so many databases could still exhaust the limit. `OpenFileCache` now closes the least recently read segments of a worker.
Reasoned, not measured: each read takes the worker's lock twice, and one of a closed file leaves the event loop. `OpenFileCountTest` and `OpenFileCacheTest` show it.

**Third fix.** Log and registry files stayed open. A store now opens them through `ReopeningFileSystem`, which follows renames, and keeps a written file open until its sync, so that no write-back error is lost.
It closes a descriptor before it opens another. `OpenStoreFileTest` purges and restarts with 256 log files under a limit of 16, and the store's crash tests run with 8 open files.
