# R1, R2, X7, C2: Deletions and restores lost properties, and a demotion kept one too many

**Found by** an independent test, run by a model.

**Symptom.** After a deletion or a restore without `--replace`, receipts omitted repositories (R1) and the detached standby (R2), and the access log was off (X7). Registered devices were lost too, also by `--replace`.
After a promotion, a consumer of the former primary kept every order `saved` (C2).

**Cause.** Each operation had its own list of what to copy, and dropped the rest silently.

**Fix.** See [database properties](../database-properties.md). `DeviceTransfer` copies the devices. A standby keeps no checkpoint of a consumer, and from feature level 6 on a demotion or promotion unregisters them.
Backups hold the properties at once; deletions keep them, and devices are copied, from level 6 on. What 0.5.0 has dropped cannot be recovered.

**Cost.** A deleted database with such a property leaves an empty registry. Restores and deletions scan the local documents once more.

**Test.** `PropertyTransferTest`, `SuccessorTest`, `DemotedConsumerTest`, `AccessLogRetentionTest`.
