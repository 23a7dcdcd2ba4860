# H16: a late declaration stopped the node's new directory

**Found by** an independent test of topology changes, run by a model.

**Symptom.** A node was declared lost without a voter majority, and rejoined on an empty directory. When the majority returned, it exited with `was declared lost`.

**Cause.** The empty directory's first poll withdrew the pending declaration, but only on the nodes in its `node.yaml`. The others committed theirs, and
the directory took any declaration that was newer than its cache as its own. A declaration that every node withdrew never reached a receipt.

**Fix.** The answer to that poll names the generation that follows the pending declaration. The new directory stores it before any metadata, and commits it.
A late commit of the earlier generation then does not apply to it, and a second declaration names the new one.

**Rejected.** Announcing the new directory to every member races with the commit of a member that it cannot reach.

**Cost.** The poll response grows by 8 bytes. The file `lost-disks` keeps its layout, and may now hold odd generations.

**Tests.** `LostDiskTest.lateCommitOfADeclarationSparesTheDirectoryThatSucceededIt` and `declarationIsCommittedAlthoughAnEmptyDirectoryCameFirst`.
