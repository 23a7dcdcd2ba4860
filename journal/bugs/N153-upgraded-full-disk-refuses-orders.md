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

**Third fix.** Orders still stopped after less than a segment, although most of what they had written was obsolete. There were three causes.

| Cause | Fix |
|---|---|
| Purges and orders left a segment for a pass that could not run | They may use it while a record of about two segments or more blocks compaction (`SpaceTier`). That also pays for the deleted segment, so a gain of half a segment suffices |
| Only a complete segment can be stripped, and refused orders never completed the last one | Empty commits complete it if a quarter of it is obsolete |
| The freed segment was deleted for later header files, and with it the gain | It is reused if orders need it and nothing else can be stripped |

With three ready segments of 16 KiB and no free byte, the test's store admitted 7 to 13 order records in most layouts before. It now admitted at least 35 in each of 200 layouts, and all 100 in 151 of them.
Replacing the deleted segment by a smaller one was rejected on paper: it would misalign all later segments with the buckets of `LiveByteMap`.

**Cost.** In that state, purges can get 503 for the duration of a round.

**Limit.** Orders stop once their live records and the header files have taken the remaining space, as on any disk that is full of live data. No fix exists for that:
an order must be durable before it may remove anything, its rule and receipt stay for good, and its targets may be smaller than those. Purges then still have a quarter of a segment.

**Failed attempt.** A build that let small order records use the ready space of purges still stalled in the test below, whose orders exceed the ready space. It would also have blocked purges sooner, and was dropped.

**Tests.** `FullDiskStoreTest.purgesFreeTheSegmentsBehindARecordThatHasNoSpace`, which stalled before, and `crashesBehindARecordThatHasNoSpaceLoseNothing`; `smallOrderRecordsLeaveTheAllocatedSpaceForTheLargestRecord`.
For the third fix, `admitsSmallOrderRecordsAfterAStartWithoutSpaceForTheLargestRecord` and `orderRecordsReuseTheirOwnObsoleteSpace` failed before; `crashesWhileOrderRecordsReuseTheirSpaceLoseNothing` and `storeIsIdleAndAdmitsAPurgeOnceOrderRecordsHaveTakenTheirSpace` cover its risks.
