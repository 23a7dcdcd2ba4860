# N331: a removed node retains the names and hash keys of all databases

**Found by** an independent test of the fix of [N231](N231-metadata-holds-design-document-id.md), run by a model, as a lead.

**Symptom.** After `node remove`, the node's file `metadata/cache` held every database's name, hash key and design document ids. No later deletion or order reaches a stopped, removed node.

**Cause.** The node erased only its copies and its Raft files.

**Open.** The operator must erase the directory. The receipt of a design document lists every removed node.

**Failed attempts.** In both, a node that knew of its removal stored a reduced cache. Both passed the test below, and broke the rule of `MetadataFaultTest` that one version names one state.

- The state without its databases, under the preceding version. It also needed a mark, because a stale member that adopted it would drop every copy.
- Only the members, under version 0.

Deleting the cache was rejected: removed nodes that restart together would form a new, empty cluster. No such fix covers a node that is stopped before it learns of its removal.

**Test.** `MetadataErasureTest.expectedFailureRemovedNodeRetainsNoDatabase`.
