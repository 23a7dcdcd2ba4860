# S6: after the loss of `metadata/`, a new database served another one's documents

**Found by** an independent test of storage faults, run by a model.

**Symptom.** A single node rebooted without its metadata directory, and formed a new cluster. Its first database returned the former one's documents.

**Cause.** A database id is a metadata version, so it repeats in another cluster, and after a rollback of all metadata. The store did not know its cluster.

**Fix.** The store records the cluster id. The node stops, before it opens or erases a copy, if the metadata has another id. It also stops if the group's latest
version is below the one that the store has applied, which covers rolled-back metadata and stores of earlier releases.

The new attribute shifted a record across two segment files in two slow-disk tests, which then failed: such a record was never read from the page cache.
`SegmentView.tryReadCached` now reads both parts.

**Cost.** One store attribute. After the loss of all metadata, the operator must empty the worker directories; they were erased silently before.

**Tests.** `OperatorMistakeTest.storeRefusesTheMetadataOfAnotherCluster` and `storeRefusesAMetadataGroupThatWasRolledBack`.
