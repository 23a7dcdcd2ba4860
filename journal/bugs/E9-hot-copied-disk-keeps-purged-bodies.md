# E9: a directory that was copied from a running node kept purged bodies

**Found by** an independent test of storage faults, run by a model.

**Symptom.** The node converged on the copy, and a purged body stayed in its first segment.

**Cause.** That segment was copied before the erasure, and the eraser's checkpoint after it.

**Fix.** The store rewrites everything that it replayed if the marker or a peer proves a rollback, or if the directory's identity file is a copy. Receipts wait for that rewrite.

**Cost.** One rewrite of the log in the background, also after a stopped node's directory was copied, which looks the same.

**Test.** `SegmentStoreDamageTest.erasesAPurgedBodyInAFileThatWasCopiedBeforeTheOthers`.
