# R7: a receipt says `erased` while the id stays in an orphaned index

**Found by** an independent test, run by a model.

**Symptom.** A node was killed while it erased the indexes of a dropped copy. After its restart, `indexes/5.31-tombstones/4.segment` kept the id of a deleted document, and a later order for that id became `erased`.

**Cause.** The scan at the start erased only the kinds of index that its name pattern listed, and the tombstone and field indexes were added without it.

**Fix.** The pattern now tests only the owner, a database or shard, and erases every kind. The first start therefore also erases what 0.5.0 left behind.
Erasing every unused entry was rejected: `indexes` can be a mount point with `lost+found`.

**Test.** `IndexManagerTest.restartErasesIndexDirectoriesOfDroppedCopies`.
