# N121: an upgraded copy on a full disk stops applying purges

**Found by** an independent test of the fix for N77, run by a model.

**Symptom.** With one unrelated document of 4 MB, the copy refused the purge of a small conflict, and every later purge behind it.

**Cause.** Each admission needed ready space for the largest record too, which 0.3.0 had not allocated.

**Fix.** A purge that rewrites at most 64 KiB needs no such space. A larger rewrite can still wait for free space, and later purges of that copy wait behind it.

**Cost.** Small purges can use the space in which compaction would copy the largest record, as purges of whole documents do.

**Test.** `FullDiskStoreTest.admitsASmallRewriteOfAPurgeWhileNoReadySpaceHoldsTheLargestRecord`.
