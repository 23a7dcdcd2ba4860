# H17: a return to the former `cluster.secret` reported a false loss

**Found by** an independent test of topology changes, run by a model.

**Symptom.** Every shard answered 503 until `accept-loss`, and receipts named every node.

**Cause.** The markers' names depend on the secret. The former ones named an earlier continuity id, which the store took for that of another directory.

**Fix.** The store keeps its last 64 continuity ids with their end positions. A marker within that history proves no loss. The copies still recover, as after a reboot.

**Rejected.** A name without the secret would have to come from the data directory, and an empty directory must find the same markers.

**Cost.** A store attribute of at most 1 KiB.

**Test.** `SegmentStoreDamageTest.markerOfAnEarlierRunOfTheSameLogProvesNoLoss`.
