# F1: a pass of compaction exhausted the ready space

**Found by** a storage test that a model wrote. [H19](H19-compaction-blocks-full-disk.md) had predicted it.

**Symptom.** On a completely full disk whose log held almost only live records, compaction stopped before the obsolete ones, and purges got 503 until space was added.

**Cause.** A copy links to its original, which takes 2 to 5 bytes more than a record without a link, and each commit is padded. That growth is proportional to the log, and its margin was one segment.

**Fix.** `CompactionReserve` keeps the growth of a whole pass allocated. On a full disk, a step covers 2 MiB or 4,096 records, which bounds the number of commits independently of timing.

| Option (reasoned, except the last) | Result |
|---|---|
| A larger constant margin | Fails at a larger log |
| Copies without links | The eraser cannot reach the retired original |
| Purges always leave the reserve | The first pass uses the space for links permanently, so purges would never resume |
| Count the used part of the reserve | Needs durable state, and a commit's padding has no single owner |
| Purges leave the reserve while the obsolete bytes exceed the padding of a pass and half a segment | Chosen. It has no durable state, and a pass ends the refusal |

**Result.** With the default configuration on a simulated disk, 600,000 documents of 97 B, and 6,000 commits of 1 kB after the disk was filled (one seed):

| | Admitted commits | Size of the files |
|---|---|---|
| Before | 264 | 62.5 MB |
| After | 6,000 | 66.6 MB |

**Wrong guess.** A test that appended without the admission of writes still stalled: it outran allocation, so 126 kB were ready instead of 947 kB. The reserve depends on writes waiting for it.

**Cost.** The larger files, less so with larger documents. After the first start of this release, writes wait until the reserve is allocated. A step on a full disk copies up to 16 times as much on the event loop; its latency is not measured.

**Limits** (reasoned). Purges get 503 until the pass reaches obsolete records. The reserve is incomplete if the disk was already full at the upgrade, for which the step of
[N121](N121-upgraded-full-disk-misses-purges.md) applies, or if the live bytes grow by about a segment while it is full.

**Tests.** `FullDiskStoreTest.reclaimsReadySpaceBehindManySmallLiveRecords` and the two that follow it.
