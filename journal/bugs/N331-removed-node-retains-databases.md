# N331: a removed node retains the names and hash keys of all databases

**Found by** an independent test of the fix of [N231](N231-erased-design-id-stays-in-metadata.md), run by a model, as a lead.

**Symptom.** After `node remove`, the node's file `metadata/cache` held every database's name, hash key and design document ids. No later deletion or order reaches a stopped, removed node.

**Cause.** The node erased only its copies and its Raft files.

**Fix.** Once a node learns of its removal after it has erased its copies, it overwrites the file with only the version, and holds the state in memory.
After a restart it has no state, like an empty directory. But it reports that version as published, and accepts only states that record its removal, so removed nodes form no cluster.

A node that was removed as lost but runs does the same once its own workers have erased their copies. After a read from the current voters it also erases its Raft files,
which used to stay until the next change if the removal was the command that changed the voters.

**Limit.** No program can erase the disk of a machine that is stopped or cut off: it receives the same messages as one that was never removed, and that one must keep its cache to start without the voters.
Encrypting the cache with a key on other nodes would prevent every such start. A directory that was declared lost exits before it erases anything. Such a disk may also hold documents,
so the operator must erase it, and the receipt of a design document lists every removed node.

**Cost.** A second form of the file, with a value of 8 bytes. A removed node that restarts and reaches no member cannot tell a stale member the current state.

**Failed attempts.** In both, a node that knew of its removal stored a reduced cache. Both passed the test below, and broke the rule of `MetadataFaultTest` that one version names one state.

- The state without its databases, under the preceding version. It also needed a mark, because a stale member that adopted it would drop every copy.
- Only the members, under version 0.

Deleting the cache was rejected: removed nodes that restart together would form a new, empty cluster. No such fix covers a node that is stopped before it learns of its removal.

**Tests.** `MetadataErasureTest.removedNodeRetainsNoDatabase` and `removedNodesFormNoClusterAfterAReboot`.
`nodeThatMissedItsRemovalRetainsNoDatabaseOnceItRuns` and `RemovedNodeTest` cover the lost node. `expectedFailureRemovedNodeThatIsCutOffRetainsNoDatabase` shows the limit.
