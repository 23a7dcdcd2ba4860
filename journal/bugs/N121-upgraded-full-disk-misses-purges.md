# N121: an upgraded copy on a full disk stops applying purges

**Found by** an independent test of the fix for N77, run by a model.

**Symptom.** With one unrelated document of 4 MB, the copy refused the purge of a small conflict, and every later purge behind it.

**Cause.** Each admission needed ready space for the largest record too, which 0.3.0 had not allocated.

**Fix.** A purge that rewrites at most 64 KiB needs no such space. While a larger rewrite waits for free space, each failed round also applies the next page of later purges, without advancing the checkpoint.

**Cost.** Small purges can use the space in which compaction would copy the largest record, as purges of whole documents do.

A blocked round makes a second request (reasoned, not measured).

**Recomputable files.** While that space is missing and no compaction runs, the store deletes its snapshot. That suffices if the snapshot is as large as the missing space, and at least two segments.
Index files are not deleted for this purpose: a start on data of 0.3.0 already rebuilds them, and a deleted index would use the same space again. Reasoned, not measured.

**Obsolete bytes count too.** Compaction now reclaims them [behind a record that it cannot copy](N153-upgraded-full-disk-refuses-orders.md), which also admits a large purge.

**Still open.** Without that many obsolete bytes, the large purge waits, because the remaining leaves must be durable elsewhere before their record is overwritten. During a reseed, the later pages of the registry wait too. Receipts wait for both.

**Why it needs space.** Let a record of S bytes hold a purged leaf and a retained one of R bytes, and let the ready, free and reclaimable space total less than R. One checksum covers both leaves,
so zeros over the purged leaf invalidate the record. The retained leaf must therefore be in another durable record first, and none fits. If no peer has that leaf, every
sequence of appends and erasures either loses it or keeps the purged one. This holds for the present record format only. Two designs would avoid it, and neither is built: a small record that
names a zeroed range and the new checksum; or, if two peers have saved the leaf, a copy that drops the document and recovers.

A third option was rejected on paper: the rewrite could use the two segments that purges leave for compaction. That admits a leaf of up to about two segments, but a failed pass would then block every purge instead of one.
The second design fails where it is needed: the three copies hold the same data, so their disks tend to be full together, and each drop leaves a saved leaf on fewer disks.

**Failed attempt.** A build that admitted a purge without any space for a later copy of its record still refused the rewrite in the test below. It was dropped.
A [second attempt](N153-upgraded-full-disk-refuses-orders.md) admitted rewrites of up to 500 KiB, and was reverted.

**Upgrade step.** Before the upgrade of a node that is below `storage.disk_reserve`, free space until it accepts writes, and keep twice the largest document free for each worker.

**Tests.** `FullDiskStoreTest.deletesTheSnapshotWhenAPurgeLacksSpaceForTheLargestRecord`, `FullDiskStoreTest.admitsASmallRewriteOfAPurgeWhileNoReadySpaceHoldsTheLargestRecord`, whose last assertion is expected to fail, and `FullDiskAdmissionTest.purgeThatLacksSpaceDoesNotBlockLaterPurges`.
