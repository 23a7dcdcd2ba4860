# A partition search needs another shard

**Found by** an independent test of combined features, run by a model.

**Symptom.** A partition search got 503 while only the design document's shard had no quorum.

**Cause.** Each search read the design document, because the metadata could lack an acknowledged edit.

**Fix.** The metadata [has every acknowledged edit](W25-index-created-without-voter-majority.md), and a change of indexes waits for the leases of silent nodes, as a revocation does. A partition search therefore uses the cached definition, and reads the design document only if there is none.

**Cost** (reasoned, not measured). A change of indexes takes one second longer while a node is silent, and gets 503 without a majority of each shard's nodes.

**Test.** `DesignEditTest.partitionSearchNeedsNoShardOfTheDesignDocument` and `DelayedCommandTest.indexChangeWaitsForTheLeaseOfAnIsolatedNode`.
