# R20: after a failback, selector orders fail or count an earlier device check

**Found by** an independent test, run by a model.

**Symptom.** After a planned promotion and a failback, every selector order failed with "The database was deleted", or got a receipt with `unconfirmed_device_count` 0 for a device whose only check preceded it.

**Cause.** A promotion keeps the database's id and changes its instance. The batch job of a database lives as long as its node, and derived the instance from the `DatabaseInfo` of its first order.

**Fix.** `ClusterMetadata.computeInstanceStartTime` uses the latest promotion that the state knows. Keying only the batch jobs by instance would have left the jobs of held orders with the same mistake.

**Test.** `OrderAfterFailbackTest`.
