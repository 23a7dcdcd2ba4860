# N410: `restore --keep` returns content that the database held and purged

**Found by** an independent test on real processes, run by a model: random edits, pushes, purges, orders, deletions and restores.

**Symptom.** A backup holds a document. A restore of an earlier backup, or a deletion of the database, removes it, and a device pushes it again. The database then purges it.
A restore of the first backup lists it as a conflict, and `--keep` stores its content under a new revision. Without `--keep`, and under a standing order, it stays gone.

**Cause.** The replication protocol carries no timeline, so the pushed leaf gets that of the database. Its purge therefore records no removed life, and the watermark replaces its exact covers.
The registry entry then equals that of an unrelated document with the same id and generation.

**Possible fix** (not built). A purge keeps the keyed hash of each root that arrived by replication, and a restore reports no conflict for a leaf with such a root.
That enlarges the registry entry of every purged document that a device created.

**Test.** `TimelinesTest.expectedFailurePurgeOfAReplicatedRevisionIsNoConflictWithItsBackup`.
