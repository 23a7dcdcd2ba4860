# Thousands of indexes stop all nodes

**Found by** an independent test of access control, run by a model.

**Symptom.** Twelve design documents of 700 indexes made the nodes exit with "Too many open files".

**Cause.** Nothing limited the indexes of a database.

**Fix.** A database has at most 256 indexes. `IndexSynchronizer` checks [the limits](S7-index-definitions-block-revocation.md) before it saves a design document.

**Cost** (reasoned, not measured). One linearizable read for each edit that changes indexes.

**Test.** `DesignEditTest.designDocumentAboveIndexLimitsIsNotStored`.

**Remains.** Every index segment stays open, so many databases can still exhaust the limits of a process. A bounded cache of open files was not attempted. `OpenFileCountTest` is the expected failure.
