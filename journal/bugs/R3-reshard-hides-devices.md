# R3: A reshard hides the registered devices

**Found by** an independent test, run by a model.

**Symptom.** `_devices` was empty, and receipts had `unconfirmed_device_count` 0.

**Cause.** A device's id holds the shard index of its registration, and lookups used only the current index.

**Fix.** Partition and name identify a device. Lookups try the index under each possible former shard count, which also finds the devices that 0.5.0 hid. New ids without an index would have needed the same lookups, a feature level, and a scan of all devices for each receipt.

**Cost.** Listing, counting and a first registration make up to log2(q) further reads. The limit of 10,000 devices counts only those registered since the last reshard.

**Tests.** `ReshardedPartitionTest`.
