# D187: A repeated `restore --keep` stored a document again that was purged since

**Found by** a reading of the code by a model.

**Symptom.** `--keep` restored an unresolved document, a client purged it, and the same command stored its content again.

**Cause.** The kept root had no relation to the backup's leaf, so its purge proved nothing about that leaf.

**Fix.** The kept root carries a hash that stands for the leaf, in the field in which a replicated tree carries that of its root, and its purge records that hash.
The first version hashed the oldest revision of the leaf's own branch. [D260](D260-kept-root-identity.md) describes its gaps and the present design. A rejoin keeps leaves through the same function.

**Cost.** 4 bytes in each leaf of a kept tree. A root that 0.5.0 kept has no hash.

**Tests.** The two `TimelinesTest.repeatedKeep…`, and `RestoreMergeTest.repeatedKeepOfAnAmbiguousLeafReturnsNoRevisionThatWasPurgedSince`.
