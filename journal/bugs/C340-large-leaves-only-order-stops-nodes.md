# C340: a large `leaves_only` order stops nodes

**Found by** an independent test, run by a model, during the development of 0.6.0.

**Symptom.** With 128 shards and heaps of 1 GiB, an order with 250,000 numbers in `$in` stopped two of three nodes with `OutOfMemoryError`. Release 0.5.0 saved it in 13 s.

**Cause.** The fix of [P37](P37-stalled-order-retains-purged-ids.md) hashed the equalities up to 12 MiB for each shard. So 1.9 MB of text became 10 MB, which one node sent to all shards at once.

**Fix.** The hashes may add 12 MiB across all shards. Otherwise the selector stays text, as in 0.5.0. Long values grow little or shrink, so their lists stay hashed.

**Cost.** The remainder of P37 includes such a selector: about 2,500 short values with 128 shards.

**Test.** `RuleSetTest.partlyHashedSelectorBoundsItsGrowthOverAllShards`.

## An order with 99,000 values stays `running`

**Symptom.** An ordinary order with 99,000 numbers on 128 shards was still `running` after 135 s, and its job was interrupted repeatedly. Release 0.5.0 did the same.

**Cause.** Scan, Prepare, Apply and the release each sent about 4 MB of hashes to all shards at once, so calls failed in every attempt. A release got 503, because a node's send queue was full.

**Fix.** Each of those steps calls the shards in groups of at most 16 MiB of selectors (`RuleFanOut`).
On three processes with heaps of 1 GiB on a busy machine, the order was `saved` after 23 to 30 s in three runs. Without the fix it was `running` at the end of two runs, after 45 s and 70 s.

**Cost** (reasoned). The release of a selector order first reads its rule from one shard. With a large selector, an unavailable shard delays the groups after it.

**Test.** `RuleFanOutTest`.
