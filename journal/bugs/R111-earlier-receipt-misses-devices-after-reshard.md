# R111: after a reshard, a receipt of 0.4.0 or earlier counted too few devices

**Found by** a reading of the code by a model, and shown on three processes.

**Symptom.** `unconfirmed_device_count` was 1 instead of 6.

**Cause.** Such a receipt does not record the shard count to which its `shards` refer, so the count took them for shards of the new database.

**Fix.** It counts the devices of all shards. Its `shards` remain those of its time: recording the former count at each reshard would not repair the databases that 0.5.0 has resharded.

**Cost.** The count also includes the devices of other shards that have never confirmed a check.

**Test.** `UnnumberedBackupTest.receiptCountsTheDevicesOfItsShardsAfterAReshard`.
