# C1: A partition's order stays `saved` after a reshard and a restore

**Found by** an independent test, run by a model.

**Symptom.** The order owed `apply_purges` forever.

**Cause.** A shard without the rule refuses to enforce it, and [D1](D1-partition-rule-lost-after-reshard.md) had lost it.

**Fix.** That of D1, whose repair also finishes such orders. Scans and audits of a new order now cover all shards of its span.

**Cost.** None.

**Tests.** `SplitPartitionRuleTest.ordersStandAndFinishAfterARestoreAndARecreation` and `servingDatabaseRegainsItsRulesAndPurgesTheMatchesThatItAdmitted`.
