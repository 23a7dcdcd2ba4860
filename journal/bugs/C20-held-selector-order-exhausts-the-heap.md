# C20: a selector order on held documents exhausts the heap

**Found by** an independent test on real processes, run by a model.

**Symptom.** With 128 shards and 150,000 held targets, nodes with 1 GiB of heap exited, and again after each restart.

**Cause.** The rule of every shard listed all deferred targets, 3.2 MB for 200,000, because a restore copies a rule from any shard to all. The order also read all those rules at once.

**Fix.** A shard's rule lists its own targets. Only shard 0 has all, and gets the rule first. A backup reads the rules of shard 0 again after the others, so it has the whole list of every rule that it found.
A restore gives each shard that lacks the rule its own share. The order reads four shards at a time.

Dropping the whole list was rejected: a backup that reads one shard before the order and another after it would restore the rule without the first one's targets, and omit its held documents.

**Cost.** One more round trip for an order with deferred targets. The rules that 0.5.0 stored keep their size until a restore from a backup.

**Test.** `LegalHoldTest.onlyTheFirstShardStoresTheDeferredTargetsOfOtherShards`.
