# N156: small orders intermittently got 507 on full disks

**Found by** an independent test of the fix for H20, run by a model.

**Symptom.** Another program had filled all three disks. 9 to 28 of 60 orders for one id got 507.

**Cause.** The threshold for order records includes a segment for a round of compaction, and the copies of a running round counted against it again. A record that found no space
was also refused at once, although the running pass would free some.

**Fix.** Below the reserve, admission counts the range that compaction has already copied, up to one segment. That alone left 1 and 2 refusals of 60. So while compaction runs, a copy also declines
an order record of at most 64 KiB with 503, which the coordinator retries.

**Cost** (reasoned, not measured). If compaction frees nothing, such an order gets 503 after the request timeout, instead of 507 at once.

**Tests.** `FullDiskStoreTest.admitsSmallOrderRecordsThroughoutARoundOfCompaction` and `FullDiskAdmissionTest.smallOrderRecordsWaitForCompaction`.
