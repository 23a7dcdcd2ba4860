# N291: an order by id purged nothing while an unrelated shard lacked a quorum

**Found by** an independent test of the fix for N1, run by a model. No release had the defect.

**Symptom.** With two of six nodes down, accepted orders left the documents of serving shards readable.

**Cause.** The order first stored the backup number of each id, and those records spread over all shards.

**Fix.** The purges run concurrently with the records. Only the state `saved` waits for both. The epochs of the purges are fixed when the order is stored, so their sequence changes no result.

**Cost.** `saved` still needs the shards of those records.

**Test.** `ErasureOrderTest.orderPurgesItsTargetsWhileTheirBackupNumbersCannotBeSaved`.
