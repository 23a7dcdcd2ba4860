# N61: a copied directory had the store id of its original

**Found by** an independent test of the fix for failed mounts, run by a model.

**Symptom.** Two nodes had moved to copies of their worker directories. Both mounts failed, which exposed the originals. A database that was written there while
the third node was down was empty after the remount, and reported as converged.

**Cause.** The registered id was the log's salt, which a copy shares.

**Fix.** The id also includes the directory id, which derives from the inode number and creation time of the identity file.

**Limit.** A clone of the block device keeps both. It looks like a [rollback](K5-rollback-without-evidence.md) of the same disk.

**Cost** (reasoned, not measured). One metadata commit after each copy of a directory. A database created between the node's stop and that commit has lost state on that node.
It recovers from its peers, or needs `accept-loss` if two of a shard's nodes were copied at once.

**Test.** `OperatorMistakeTest.databaseCreatedOnTheOriginalsOfTwoCopiedDirectoriesRefusesServiceAfterTheRemount`.

## The stale original counted as intact

**Found by** the same test as [N111](N111-discarded-copy-loses-saved-changes.md).

**Symptom.** One peer had missed the later changes, and the other started on an empty mount point. The shard answered 404 for saved writes and 200 for a purged document, instead of 503.

**Cause.** Another registered store id proved a loss only for a missing copy.

**Fix and cost.** The metadata also holds a [log position](K5-rollback-without-evidence.md) of each store. The copy records one at its first start, and the original lacks it.

**Rejected** (by reasoning). Treating every copy under another store id as lost: a move of all nodes to copied directories, and the repair of two failed mounts, would need `accept-loss`.

**Tests.** `LateWriteTest.staleOriginalOfACopiedDirectoryDoesNotServeAPurgedDocument`, and `OperatorMistakeTest.copiesOfTheLatestDirectoriesOfAllNodesLoseNoState` for the rejected rule.
