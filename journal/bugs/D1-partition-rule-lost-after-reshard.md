# D1: After a reshard, a restore or deletion loses the orders of partitions

**Found by** an independent test, run by a model.

**Symptom.** Erased records were readable again and matching writes got 201, while the receipts said `erased` and `standing`.

**Cause.** A reshard puts a partition's rule into every child shard, because its hash does not select one. Every transfer omitted a rule that an earlier shard had, and copied only the rules of all partitions back to every shard.

**Fix.** `RuleBatch.selectRules` never omits a partition's rule. `RuleGaps` finds what 0.5.0 lost: a receipt names the shards of its rule, and any of them supplies it.
A restore does that before its documents. A serving database may have admitted matches, so it first runs the selector as a new order, `repair of ID`, which respects legal holds, and then releases that order.
A released order is only logged, also after a restore: its shard may hold valid later writes without an exemption, which the selector would drop.
Storing each partition's rule in every shard would have needed no receipts, but a release and the erasure of a plain selector reach only the order's own shards.

The same omission had a second effect. A split kept only the held targets of a rule's own shard, so the restore of a file into more shards lacked those of the omitted shards. `RuleBatch.splitFileBatch` routes them all.

**Cost.** Each node scans the receipts of each partitioned database once after its start, and so does a restore.

**Tests.** `SplitPartitionRuleTest`, `ReshardedPartitionTest`, `PartialRuleTest.splitOfAFilesOnlyBatchGivesEveryHeldTargetToItsShard`.
