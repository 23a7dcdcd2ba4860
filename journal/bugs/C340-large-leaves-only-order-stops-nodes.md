# C340: a large `leaves_only` order stops nodes

**Found by** an independent test, run by a model, during the development of 0.6.0.

**Symptom.** With 128 shards and heaps of 1 GiB, an order with 250,000 numbers in `$in` stopped two of three nodes with `OutOfMemoryError`. Release 0.5.0 saved it in 13 s.

**Cause.** The fix of [P37](P37-stalled-order-retains-purged-ids.md) hashed the equalities up to 12 MiB for each shard. So 1.9 MB of text became 10 MB, which one node sent to all shards at once.

**Fix.** The hashes may add 12 MiB across all shards. Otherwise the selector stays text, as in 0.5.0. Long values grow little or shrink, so their lists stay hashed.

**Cost.** The remainder of P37 includes such a selector: about 2,500 short values with 128 shards.

**Test.** `RuleSetTest.partlyHashedSelectorBoundsItsGrowthOverAllShards`.

**A related stall, still open.** An ordinary order with 99,000 numbers, on the same busy cluster, was still `running` after 135 s, and its job was interrupted repeatedly. Release 0.5.0 did the same, in one run each.
No node stopped, and unrelated writes succeeded afterwards. The likely cause is that about 4 MB of hashes go to all 128 shards at once. Not tried: bounding the bytes in flight in `DatabaseScan` and `RuleChanges`. It has no test.
