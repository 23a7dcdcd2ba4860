# Thousands of indexes stop all nodes

**Found by** an independent test of access control, run by a model.

**Symptom.** Twelve design documents of 700 indexes made the nodes exit with "Too many open files".

**Cause.** Nothing limited the indexes of a database.

**Fix.** A database has at most 256 indexes. `IndexSynchronizer` checks [the limits](S7-index-definitions-block-revocation.md) before it saves a design document.

**Cost** (reasoned, not measured). One linearizable read for each edit that changes indexes.

**Test.** `DesignEditTest.designDocumentAboveIndexLimitsIsNotStored`.

**Second fix.** Every index segment stayed open, so many databases could still exhaust the limit. `OpenFileCache` now closes the least recently read segments of a worker.
Reasoned, not measured: each read takes the worker's lock twice, and one of a closed file leaves the event loop. `OpenFileCountTest` and `OpenFileCacheTest` show it.

**Still open.** Log and registry files stay open, and a node stops when it cannot open another. `OpenStoreFileTest` has the expected failures.
The cache was not extended to them: log files are overwritten and renamed while they are read, and a failed reopen of either kind would stop the node on a read.
