# N121: an upgraded copy on a full disk stops applying purges

**Found by** an independent test of the fix for N77, run by a model.

**Symptom.** With one unrelated document of 4 MB, the copy refused the purge of a small conflict, and every later purge behind it.

**Cause.** Each admission needed ready space for the largest record too, which 0.3.0 had not allocated.

**Fix.** A purge that rewrites at most 64 KiB needs no such space. While a larger rewrite waits for free space, each failed round also applies the next page of later purges, without advancing the checkpoint.

**Cost.** Small purges can use the space in which compaction would copy the largest record, as purges of whole documents do.

A blocked round makes a second request (reasoned, not measured).

**Still open.** The large purge itself waits, because the remaining leaves must be durable elsewhere before their record is overwritten. During a reseed, the later pages of the registry wait too. Receipts wait for both.

**Tests.** `FullDiskStoreTest.admitsASmallRewriteOfAPurgeWhileNoReadySpaceHoldsTheLargestRecord`, whose last assertion is expected to fail, and `FullDiskAdmissionTest.purgeThatLacksSpaceDoesNotBlockLaterPurges`.
