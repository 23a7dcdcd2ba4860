# A cache for searches, and what else lowered their CPU

**Problem.** On a node with 20M documents, a search of `clinical` [took 5.6 ms](search-at-density.md) against a target of 3.5, and then 2.
On twelve machines under the main job, reading and decrypting cached files was 45% of the engine's samples, planning phrases 43% and verifying them 24% (the shares overlap).

**Result.** The engine takes 0.53 instead of 0.94 ms on one worker with 5M documents, and then 6% less with more bitmaps. Most of that is a cache of decrypted lists, which intersections use in place.
On the whole node, a search takes 3.14 ms instead of 5.09. **The target of 3.5 ms is met by the median, and 2 ms is missed.**

## The whole node

`bin/measure-density` as in the [earlier measurement](search-at-density.md#method), with the steps `closed:0:30:10 target:533:2:12`, on an otherwise idle AMD EPYC guest with 32 cores. `0e0f99dc` and `69b9b0fb` alternated three times, each on its own load.
The second commit has all changes of this entry, and also runs large searches on other threads, so its gain is not that of the cache alone. No request failed, no answer was wrong, and steal time was at most 0.1%.

| Measure | `0e0f99dc` | `69b9b0fb` |
|---|---|---|
| **CPU for a search at 533 a second, ms** | 5.31, 4.75, 5.09 | **3.55, 3.11, 3.14** |
| Of that on the event loops, ms | 3.71, 3.58, 3.76 | 1.18, 1.07, 1.10 |
| p99 of phrases at that rate, ms | 27.9, 24.2, 24.8 | 8.6, 8.0, 8.3 |
| p99 of the echo, ms | 3.3, 2.7, 2.8 | 1.5, 1.2, 1.4 |
| CPU for a search in the closed loop, ms | 4.11, 4.27, 4.23 | 2.56, 2.50, 2.51 |
| Searches a second in the closed loop, on up to 32 cores | 1,230, 1,206, 1,173 | 4,625, 4,629, 4,827 |
| CPU of the load, s, once | 1,475 | 1,384 |
| Data directory, GB | 17.71 | 17.75 |

The engine is now about 1.9 ms, on the offload threads. The other 1.1 ms on the loops are the request, the buffers of four workers, the hand-offs and the ten hits; that part was not profiled.
The closed loop before the measured step warmed the cache with about 150,000 searches, which is five minutes of the main job. A cold cache was not measured.

## The cache

| Question | Decision |
|---|---|
| Pages of the file, or decoded objects? | Objects: a bitmap as `long[]`, and a list, table or term block as its verified bytes. A hit on a page would still pay a copy and a checksum, which were a tenth of the profile. Not built |
| A library? | No. The simulator needs the same hits for the same seed, and erasure needs to drop one segment's entries without a scan |
| What is admitted? | A range whose recent misses have cost as much as reading all of it, with 8 KiB for each system call. A search in a partition, or one probe, thus loads no whole bitmap |
| How large? | A twelfth of the heap. The bitmaps of 5M documents of 400 B take about 100 MB (calculated), and the lists fill any size. The earlier estimate of 1.5 GB for a node was for documents of 1.5 KB |
| Erasure | An entry belongs to its segment, and is dropped when that is released. So it ends before the file does. A search that is still running cannot add one afterwards |
| Live documents | No entry depends on them, so updates and purges invalidate nothing |

The cache broke three tests, whose searches had to queue for the disk and no longer did. Their fixture now has no cache; the simulator, the model test and the oracle have one of varying size.

## What each idea gains by itself

One node with one worker, two shards and 5M `clinical` documents of 400 B in seven segments and a buffer, encrypted, with a 3 GB heap and a count limit of 12 for each shard. That is a quarter of a node of the main job.
A client sent the mix of searches without pause, while `bench` sent 1,000 requests a second with updates and purges to a tenth of the documents.
A temporary build switched one idea off for each search in turn, kept all searches on the event loop, and summed the thread CPU of matching and ranking.
The figures are µs, for two rounds of 4,000 searches for each variant, after one round of warm-up. The machine was an AMD EPYC guest with a load of three to four times its cores, so **only ratios mean anything, and none below 1.05.**

| Variant | Round 2 | Round 3 | Gain of the idea |
|---|--:|--:|--:|
| All ideas | 532 | 521 | |
| Without any of them | 928 | 948 | **1.78x** |
| Without the cache | 836 | 855 | **1.61x** |
| Without cached bitmaps | 777 | 790 | 1.49x |
| Without cached lists | 595 | 579 | 1.11x |
| Without cached term blocks and tables | 568 | 564 | 1.08x |
| Live bits first, and bitmaps copied into the intersection | 609 | 596 | 1.14x |
| Counting all of up to eight times the limit | 566 | 573 | 1.08x |
| Without the sizes of position groups | 547 | 553 | 1.04x |
| Without interpolation in the page table (dropped) | 522 | 517 | 0.99x |
| Probes never with a branch (the choice by hit rate was dropped) | 535 | 558 | 1.04x |
| Without a bulk read of a buffer's postings (dropped) | 517 | 518 | 0.98x |

- **Live bits last.** An intersection keeps cached bitmaps as pending masks. A date probes its day and month first, and the live bits only for the 0.3% that remain. Three bitmaps are counted in one pass without a store.
- **The count stops earlier.** It used to verify all candidates if they were at most eight times the limit, because a lower bound under 1,000 costs a second round. A date has 140 on a worker, and needs 24.
  It now stops once the matches so far promise three times the limit. Stopping at the limit itself would repeat nearly every search with about 1,000 matches (calculated).
- **Position groups** replace the planned single width for each page, which would have cost about 19 B for each document (calculated). A page stores the size of each 32 postings' positions, at about 2 B for each document (calculated), so a seek reads 16 lengths on average instead of 128.
- **Lists from 1/64 as cached bitmaps** gained 1.06x in a later run of the same kind (461 to 506 against 490 to 539 µs). That covers the letters of Thai and Japanese.

## What failed

- **Bitmaps for lists from 1/128,** admitted at their second use: 879 against 863 µs for the whole server. Probing and decoding fell from 35% of the engine to 21%, but the bitmaps evicted other entries, so reads and collections rose by as much.
- **A cache of intersections,** independent of the live bits, which would have been the cached exact statistics of phrases. It lost 2 to 6% in four rounds of 24,000 searches: 508 to 536 against 482 to 515 µs.
  Dates and names rarely repeat within minutes, and the results of the phrases that do, such as codes, are too large to keep.
- **Cached counts with a log of removals** were only calculated. At 500 removals a second on a worker, correcting a count costs more than recomputing it after 1 s for a list with gaps, and after about 20 s for bitmaps.
- **A separate quarter of the cache for small entries,** admitted at their first miss. It held 81,000 entries instead of 31,000, and reads stayed at 14% of the engine.
- **Gathering 64 bits before the stores** of a probe. The guess was that the stores serialized the cache misses. In a microbenchmark, 10,000 probes of a cold bitmap of 128 KiB took 23 to 28 µs in all three forms, and only streaming it took 13.
- **The cache under a scan of the dictionary.** A fuzzy term stayed at 7 to 10 ms: a lookup and a cold block miss the processor's cache about as often as a sequential read does.

Top lists, fewer segments and vector decoding were not built. Decoding is 7 to 11% of the engine, and needs an incubating module in every launcher.

## What stands in the way

The profile is flat. Probes of bitmaps are 16%, reads 13% (half of them positions, which no two searches share), decoding 8%, and no other method exceeds 5%.
An exact weight of a phrase must stream one bit for each document and frequent word, which takes 60 µs for 5M documents at the 10 GB/s of one core. Only another definition of that weight would remove this fifth of the engine.

**The fixed cost was not halved.** The engine is 8% of a search for a unique term. The rest is spread over HTTP, authorization, routing and the system calls of the connection, with no method above 9%.

## Facets, ranges and fuzzy terms

`bench search` on 600,000 documents of 800 B in one shard, on the same busy machine. Each column is one run, in ms of process CPU. No answer of the second run was wrong. The first had the count limit of a large cluster, which only concerns phrases.
Two later runs with other queries, at twice the load, took 2.9 and 4.1 ms for `fuzzy_1`, beside 1.2 to 1.6 for `unique`.

| Class | Before | After | Lucene with the same count, in those runs |
|---|--:|--:|--:|
| `unique` | 0.62 | 0.74 | 0.03, 0.02 |
| `fuzzy_1` | 7.1 | 1.5 | 2.0, 3.1 |
| `fuzzy_2` | 28 | 3.6 | 24, 25 |
| `counts` | 7.6 | 1.9 | 2.3, 1.7 |
| `ranges` | 9.6 | 2.1 | 1.9, 2.0 |
| `range` | 1.9 | 1.6 | 0.23, 0.17 |
| `prefix_3` (unchanged) | 1.7 | 1.5 | 1.1, 0.57 |
| `or` (unchanged) | 2.5 | | 1.5 |
| `long_or` (unchanged) | 6.1 | | 11.5 |

- **A search with facets scored every match,** which was 69% of its time. It now counts the facets, and then ranks like any other.
- **A fuzzy term in a field** walks a cached list of only that field's words. Building it reads the dictionary twice, so it waits for about eight such searches each time. A fuzzy term without a field gains nothing.
- **Ranges and prefixes still miss** half of Lucene's time. A range sets a bit for each match, and a prefix reads every list for its exact count.

## Merges

Copying postings was 24% of the CPU of rebuilding the index of 5M documents, and is 15%, in one profile each over different parts of the rebuild. It missed the processor's cache twice for each posting.
The new number now comes from a bitmap and a rank, at 2 bits for each document instead of 32, and the end of a run of positions from the group sizes. No other method of indexing exceeds 4%.
