# N291: an order by id purged nothing while an unrelated shard lacked a quorum

**Found by** an independent test of the fix for N1, run by a model. No release had the defect.

**Symptom.** With two of six nodes down, accepted orders left the documents of serving shards readable.

**Cause.** The order first stored the backup number of each id, and those records spread over all shards.

**Fix.** The purges run concurrently with the records. Only the state `saved` waits for both. A restore before the records are stored [reads the running orders](N300-running-order-misses-restored-id.md).

**Cost.** `saved` still needs the shards of those records.

**Test.** `ErasureOrderTest.orderPurgesItsTargetsWhileTheirBackupNumbersCannotBeSaved`.
