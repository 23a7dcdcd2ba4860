# N500: a second reshard purges held documents

**Found by** a randomized test of holds, orders and reshards on real processes, run by a model.

**Symptom.** An order retained 40 held documents in a database with `q=3`. After a reshard to 6 it had 40, and after another to 12 it had 34. From 2 to 4 to 8 it kept all.

**Cause** (from reading). `ShardSplit.listNewKeys` can give a deferred target two keys in its new shard. `RetentionJob` purges the one without a document, and the next reshard maps that cover to the document's key.

**Fix.** Both counts must be powers of two, for which each child has one key.

**Test.** `ReshardTest.secondReshardKeepsRetainedTargets`.
