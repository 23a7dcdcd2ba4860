# Searches during a heal, and the rebuild of a node

## Heal

Searches took seconds, or failed, while a node caught up. Reading the code gave three causes, which were fixed together:

| Cause | Fix |
|---|---|
| A round that left its changes to catch-up did not record that the peer was current. Barriers then waited for that copy instead of declining | It records that |
| A copy that had caught up got its searches back before it had indexed the new documents | The first copy declines them until at most 256 changes are left. The others never do, so one copy always answers |
| Barriers of the majority could prefer the peer that was catching up | They prefer a current one |

A lower limit of deferred indexing would not help: a copy can catch up between two polls of its index, which are 1 s apart.

| Single runs | Failed searches in the catch-up | Search p99 then | Converged after |
|---|--:|--:|--:|
| Before: busy machine, 24,000 requests/s, split of 40 s | 254 | 3,588 ms | 14.0 s |
| After, with the larger batches below | 0 | 1,278 ms | 6.9 s |

One run of `bin/scenario heal --split-seconds 120 --heal-seconds 70` at `3e942741` had 32 idle vCPUs, 15 s of steal time and no echo control. The capacity was 47,800 requests/s, and no request failed.

| p99, ms | Reads, worst second | Writes | Purges | Searches |
|---|--:|--:|--:|--:|
| Before the split | 85 | 189 | 261 | 553 |
| Split, majority | 90 | 365 | 320 | 1,012 |
| First 2 s of the heal, majority | 29 | 778 | 434 | 1,581 |
| Rest of the catch-up, 24 s | 28 | 537 | 237 | 1,188 |
| Afterwards | 21 | 88 | 57 | 243 |

**Open at that commit;** see [the later fixes](failover-headroom.md). The scenario fails, in the third and fourth second of the split. The other two nodes then take over the traffic, and index what they had deferred.
Writes and searches miss 100 ms. Write p99 is under 50 ms in most seconds, and has peaks of 700 ms or more at the split, the heal and the end of the catch-up.
The collapse in one run of 0.4.0 did not recur, but it began later than this run ended.

## Rebuild

A recovery had 4 steps in flight, each waiting for a commit after 64 documents. All copies fetched from the same peer, which loaded one document at a time.
It now has 8 steps of 256 documents. Each copy picks its first source at random, and that loads 16 documents at a time.

| `bin/scenario rebuild`, single runs | MB/s of JSON | Read p99, worst second |
|---|--:|--:|
| Before: busy machine, 2 workers, 500,000 documents | 40 | 58 ms |
| The same with all changes but the 8 steps | 54 | 34 ms |
| All changes: 32 vCPUs with 109 s of steal time, 4 workers, 2.5M documents, 16,300 requests/s | 134 | 28 ms |

The 8 steps were not measured by themselves. **The target of 400 MB/s is missed.** In the small run the target's loops were 65% busy, a third of that in code that was not yet fully compiled.
Merges took a quarter of their time and indexing a tenth. The large run was not profiled. Each document is decoded, encoded, decoded and merged; a transfer of stored records would avoid that.

## The states of a copy

`CopyState` replaces five booleans and a separate map of recovery phases. The role in a move, the notice of expiry and the loss guard stay separate: each is durable by itself, and combines with every step of a recovery.

## More steps, and no indexing, in a rebuild

One run each of `bin/scenario rebuild --documents 2000000 --workers 4 --rate 16300` at `12345f28`, on 32 vCPUs, with two patches that were not kept. The disk writes 1.6 GB/s.

| Variant | Converged, s | MB/s | Read p99, worst second | Target's workers, 5 s in | Peak of disk writes, MB/s | Steal time, s |
|---|--:|--:|--:|--:|--:|--:|
| Unchanged: 8 steps | 31.1 | 96 | 30 ms | 97% | 616 | 93 |
| 32 steps | 21.8 | 138 | 9.5 ms | 99% | 1,263 | 22 |
| 32 steps, and no indexing while a copy recovers | 25.1 | 120 | 11 ms | 84% | 913 | 1 |

The guess was that commits limit the rate. But the target's loops are saturated in every variant, and the disk is busy for only about a third of the time.
The rest is presumably indexing, which the scenario includes, and which postponing does not shorten. In a profile with 400,000 documents, the compiler took 31% of the target's CPU, indexing 18%, merges 10%, and the zeros of new segments 7%.

32 steps were not kept: the steal time may explain their gain, and each step can hold a document of the maximum size without a reservation.
400 MB/s leaves four workers 15 µs for each document, less than indexing takes. It needs a transfer of index segments, whose ordinals differ between copies, or indexing on other cores.
