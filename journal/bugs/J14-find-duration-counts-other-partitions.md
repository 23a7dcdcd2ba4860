# J14: the duration of a partition's `_find` counts other partitions

**Found by** a model, as a documented limitation.

**Symptom.** A query read every entry and document of the shard in its index range.

**Cause.** A JSON index was not ordered by partition.

**Fix.** In a partitioned database each JSON index has a second order, with the partition first. The copy translates the ranges, so messages and bookmarks are unchanged, and it uses the first order until the second is built. A second term in the same index was impossible, because a term's rank is its document number. Scanning the partition's ids instead could not sort.

**Test.** `PartitionIndexTest`.

**Cost.** JSON indexes of partitioned databases take twice the space and indexing work, and each node builds the second order after its upgrade.
