# N410: `restore --keep` returns content that the database held and purged

**Found by** an independent test on real processes, run by a model: random edits, pushes, purges, orders, deletions and restores.

**Symptom.** A backup holds a document. A restore of an earlier backup, or a deletion of the database, removes it, and a device pushes it again. The database then purges it.
A restore of the first backup lists it as a conflict, and `--keep` stores its content under a new revision. Without `--keep`, and under a standing order, it stays gone.

**Cause.** The replication protocol carries no timeline, so the pushed leaf gets that of the database. Its purge therefore records no removed life, and the watermark replaces its exact covers.
The registry entry then equals that of an unrelated document with the same id and generation.

**Fix.** A tree that arrives by replication carries a 31-bit hash of its oldest revision, which descendants inherit. The purge of its last leaf records that hash as a removed life,
and a restore reports no conflict for a leaf with such an ancestor. The hash is short because it stays forever, and a revision can be a digest of content.

**Cost,** from the encodings: 5 bytes in each such leaf, and about 12 in the registry entry of its purge.

**Second fix.** A backup whose history was stemmed above the device's root could not be matched. From feature level 7, stemming leaves a [hash of the root](../tree-markers.md) in the leaf. The restore also compares the root hash that a replicated tree already had.

**What remains.** Trees from before 0.5.0, histories that were stemmed below level 7, and trees with a creation token or a kept root have no hash of their root. If the device lacks the root too, the backup and the purged tree share no revision,
and the replication protocol carries nothing else. The restore lists the document, and omits it unless the operator keeps it.

**Tests.** `TimelinesTest.purgeOfAReplicatedRevisionIsNoConflictWithItsBackup` and `purgeOfAReplicatedRevisionIsNoConflictWithAStemmedBackup`.
`expectedFailurePurgeOfAReplicatedRevisionIsNoConflictWithAStemmedBackupThatHasAToken` shows the case with a token, which an independent test reproduced on real processes (T703). A fix needs a second hash in the leaf, which a standby of 0.6.0 cannot decode.
