# N132: a standby served the target of an erased order by id

**Found by** an independent test of restores on real processes, run by a model.

**Symptom.** The primary had purged and re-created the id. The standby served it if its order arrived during a restore, or once it restored the following backup.

**Cause.** The first fix of [N1](N1-erased-id-returns-from-other-cluster.md) only omitted the document while it was loaded, and stored no cover.

**Fix.** A backup ends with a second number. After its last merge of the registry, a restore gives a subtree cover to each re-created leaf whose id was purged after that number. A purge during the backup leaves no cover, because it may have preceded the re-creation. Closing the epoch was rejected: the standby may have created the id in the same epoch. A descendant whose history no longer reaches the covered leaf still arrives with a later backup.

**Cost** (reasoned, not measured). One more frame in a backup, and one read for each re-created document while the replaced database is frozen.

**Test.** `ReplacedDatabaseTest.purgeDuringARestoreRemovesALoadedDocumentOfALaterEpoch` and `purgeAfterTheEndOfABackupKeepsItsRevisionOutOfTheNextBackup`.
