# N61: a copied directory had the store id of its original

**Found by** an independent test of the fix for failed mounts, run by a model.

**Symptom.** Two nodes had moved to copies of their worker directories. Both mounts failed, which exposed the originals. A database that was written there while
the third node was down was empty after the remount, and reported as converged.

**Cause.** The registered id was the log's salt, which a copy shares.

**Fix.** The id also includes the directory id, which derives from the inode number and creation time of the identity file.

**Limit.** A clone of the block device keeps both. It looks like a rollback of the same disk, which the guarantees list as undetected if no peer saw the later state.

**Cost** (reasoned, not measured). One metadata commit after each copy of a directory. A database created between the node's stop and that commit has lost state on that node.
It recovers from its peers, or needs `accept-loss` if two of a shard's nodes were copied at once.

**Test.** `OperatorMistakeTest.databaseCreatedOnTheOriginalsOfTwoCopiedDirectoriesRefusesServiceAfterTheRemount`.

**Still open,** found by the same test as [N111](N111-discarded-copy-loses-saved-changes.md). `LocalCopies.openCopy` treats another registered store id as a loss only if the copy is missing.
A stale copy in the original directory therefore counts as intact. If one peer missed the later changes and the other starts on an empty mount point, the shard answers 404 for saved writes
and 200 for a purged document, instead of 503, until a mount is repaired. No fix has been attempted.
`LateWriteTest.staleOriginalOfACopiedDirectoryDoesNotServeAPurgedDocument` is expected to fail.
