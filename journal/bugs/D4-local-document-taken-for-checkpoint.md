# D4: An application's local document was dropped as a replication checkpoint

**Found by** an independent test, run by a model.

**Symptom.** A planned promotion, a reshard and a restore lost `{"session_id":"consultation-7","history":["asthma"]}`.

**Cause.** The filter tested only that the two member names exist. A filtered update also left its former revision in the standby.

**Fix.** `ReplicationCheckpoints` requires the shape that CouchDB and PouchDB write. The stream sends a checkpoint as a tombstone, which supersedes earlier revisions.

**Test.** `StandbyLinkTest.promotionOmitsOnlyTheLocalDocumentsOfReplicators`. `BackupTest` used a checkpoint that no replicator writes, and now uses PouchDB's.

**Cost.** The stream carries one tombstone for each changed checkpoint.
