# Q1: A registry export lacks the receipt lists of partitions

**Found by** an independent test, run by a model.

**Symptom.** After `restore --registry`, a partition's `_erasures` was empty.

**Cause.** The export wrote only receipts in its first pass, and no erasure record in its second.

**Fix.** It writes every permanent record. An export of 0.5.0 still lacks the lists; its receipts remain readable by id.

**Cost.** None.

**Tests.** `ReshardedPartitionTest`.
