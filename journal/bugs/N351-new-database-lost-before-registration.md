# N351: a database created before a remounted store has registered counts as lost

**Found by** a review of the scenario `faults`, by a model, and reproduced in the simulator.

**Symptom.** A node rebooted on its former directory and passed `/_up`. A database was created, and a peer was declared lost. The empty shard then waited for `accept-loss`.

**Cause.** Without a marker, the store assumed that the other store had held every database, until its own registration was committed.

**Fix.** The other store stopped before this process started. So it held no database that is newer than the first linearizable read of this process.

**Limit.** A database from before that read still counts as lost, and needs both peers to recover.

**Cost.** None.

**Test.** `NewDatabaseRecoveryTest.databaseCreatedBeforeARebootedStoreHasRegisteredSurvivesALostPeer`.
