# N153: disks that are full at the upgrade refuse orders, and later purges

**Found by** an independent test of the fix for [N121](N121-upgraded-full-disk-misses-purges.md), run by a model.

**Symptom.** With data of 0.3.0 whose oldest document had 6 MB, every order got 507. After 10 to 14 purges that each left 50 kB, or about 340 of whole documents, purges got 503 until space was freed.

**Cause.** 0.3.0 allocated no space for a copy of the largest record. Order records had to leave that space, and compaction cannot pass that record without it.

**Fix.** If a full disk has lacked that space since the start, a record of at most 64 KiB need not leave it.

**Cost** (reasoned, not measured). In that state, orders and read repairs use ready space that purges could have used.

**Second fix.** Compaction could not pass that record, so nothing was reclaimed, and orders and purges stopped once the ready space was used. It now strips the segments behind the record (`CompactionBypass`),
which become ready space until the record fits. A header file needs free space, so the store first deletes one ready segment, and later one freed segment whenever less than half a segment is free.
A round that cannot copy the record no longer withholds that record's space from purges.

**Cost.** The header files stay until the start of the log moves. If another writer takes the space of the deleted segment, purges stop one segment earlier.

**Still open.** If the log has less than about one segment of obsolete bytes, nothing can be stripped, and orders stop until space is freed. No fix exists for a disk without free or obsolete space:
an order must be durable before it may remove anything, its rule and receipt stay for good, and its targets may be smaller than those. Only the threshold of one segment could be lowered, by compacting in place, which is not crash-safe with this format.

**Failed attempt.** A build that let small order records use the ready space of purges still stalled in the test below, whose orders exceed the ready space. It would also have blocked purges sooner, and was dropped.

**Second failed attempt, reverted** (`a5d4c81f`). Orders and purges could use the segment that is reserved for a pass, empty commits completed a partly obsolete segment, and a freed segment was reused.
The simulated store then admitted at least 35 order records instead of 7 to 13, and a purge could rewrite 500 KiB. On a real, full ext4 with data of 0.3.0, an independent test, run by a model, found it worse:

| Build | Orders accepted | Orders left `saved` | Purges after a restart | Runs with a read timeout |
|---|---|---|---|---|
| Before | 17 to 26 | 0 | 70 to 157, in 4 of 4 runs | 0 of 4 |
| The attempt | about 120 | about 80 | none in 11 of 16 runs | 2 of 17 |

That test also showed that small purges stall on both builds although 140 documents of 5 kB are obsolete.

**Tests.** `FullDiskStoreTest.purgesFreeTheSegmentsBehindARecordThatHasNoSpace`, which stalled before, and `crashesBehindARecordThatHasNoSpaceLoseNothing`; `FullDiskStoreTest.admitsSmallOrderRecordsAfterAStartWithoutSpaceForTheLargestRecord`, whose last assertion is expected to fail, and `smallOrderRecordsLeaveTheAllocatedSpaceForTheLargestRecord`.
