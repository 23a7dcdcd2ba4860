# N153: disks that are full at the upgrade refuse orders, and later purges

**Found by** an independent test of the fix for [N121](N121-upgraded-full-disk-misses-purges.md), run by a model.

**Symptom.** With data of 0.3.0 whose oldest document had 6 MB, every order got 507. After 10 to 14 purges that each left 50 kB, or about 340 of whole documents, purges got 503 until space was freed.

**Cause.** 0.3.0 allocated no space for a copy of the largest record. Order records had to leave that space, and compaction cannot pass that record without it.

**Fix.** If a full disk has lacked that space since the start, a record of at most 64 KiB need not leave it.

**Cost** (reasoned, not measured). In that state, orders and read repairs use ready space that purges could have used.

**Still open.** Once the ready space is used, orders and purges wait for free space. Compaction frees only the start of the log, and cannot copy a record in parts.
The deletion of the snapshot and the upgrade step of N121 apply here too.

This case is not proven to lack a fix, because obsolete bytes follow the large record. Compaction could retire segments in the middle of the log, or move that record by renaming its segment files,
since a payload's checksum does not depend on its position. Both change the manifest, replay and the eraser's chains, and neither was attempted.

**Tests.** `FullDiskStoreTest.admitsSmallOrderRecordsAfterAStartWithoutSpaceForTheLargestRecord`, whose last assertion is expected to fail, and `smallOrderRecordsLeaveTheAllocatedSpaceForTheLargestRecord`.
