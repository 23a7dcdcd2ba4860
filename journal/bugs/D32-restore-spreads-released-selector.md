# D32: A restore drops valid records after a partly received selector order

**Found by** an independent test, run by a model.

**Symptom.** A forced promotion left an order `failed`. After its release the patient got new records, and the restore of a new backup silently lacked half of them.

**Cause.** Only some shards had the selector, so the others admitted matches without an exemption. A restore copied the selector to every shard.

**Fix.** A transfer stores each rule in its own shard, and `RuleGaps` then copies a selector only to the shards that were not released without it. A repository backup spares the same shards.
That also protects the data of 0.5.0. Completing the selector when the order fails would not, and would make the held matches of those shards violations.

**Cost.** A restore scans the rules once more. The rules of a backup file need feature level 6, because a node of 0.5.0 may serve the request that fills the gaps.

**Tests.** `PartialRuleTest.matchesOfAShardThatWasReleasedWithoutTheSelectorAreRestored`.
