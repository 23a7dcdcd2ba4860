# The CPU of a search on a node with 20M documents

**Question.** In the main job, a node answers 533 searches a second over 20M documents, and the target is 3.5 ms of CPU for each. What does the whole server process take with the [new engine](search-execution.md)?
And do 21.7M documents, those of the fullest of sixty nodes, still fit in 24 GB?

**Result. The target is missed.** At the main job's rate, a search takes 5.6 ms. In a closed loop it takes 4.9 ms against 10.5 in release 0.6.0, and at 100 a second 9.2 against 12.3.
The gain is thus 1.3 to 2.2 times, not five. The node serves the main job's rate on 3 cores with a p99 of at most 34 ms, but without its reads and writes. The documents fit: 19.2 GB after a load (calculated).

[A cache](search-cache.md) was built afterwards.

## Method

Release 0.6.0 (`403b7933`) ran without encryption, which it lacks, and `1e72953f` with it. Each had one node with 4 workers, `q=7`, 20M `clinical` documents of 400 B, compression always on, `-Xmx12g` and `-XX:ActiveProcessorCount=8`.
The machine was an otherwise idle AMD EPYC guest with 32 cores and 128 GB, so all files were cached. The generator was that of `1e72953f`, on loopback.

**Both servers were built with `MIN_EXACT_COUNT = 55` instead of 1,000** in `SearchCoordinator`. Each of the 7 shards then counts 12 matches, as one of 128 shards does unchanged.

```sh
bin/measure-density load OLD_CHECKOUT NEW_CHECKOUT
bin/measure-density search OLD_CHECKOUT closed:0:30:10 open:100:3:25
bin/measure-density search NEW_CHECKOUT closed:0:30:10 open:100:3:25 target:533:2:10
```

The two `search` commands alternated three times on the same data. Each starts the node, waits until it is indexed and idle, and runs a closed loop of 16 connections for 40 s, which also warms it up.
The searches come from a generator partition of 100,000 of the documents, with `--query-factor 10000`. CPU is the user and system time of the whole process, divided by the searches.
Nothing is subtracted: it includes the compiler, the collector, background work and the 1% of requests that are not searches.

Unlike a node of a cluster, this one coordinates every search and loads all ten hits, has no network and almost no writes, and may use more than 8 cores.
Release 0.6.0 takes 10 to 14 ms here, and took 17 to 20 in a cluster of slower, shared machines. Expect the new figures to be higher there too.

## Searches

Times are ms. No request failed, and no answer was wrong. Steal time was at most 0.1%. The idle node used 2 to 5% of a core after a run, which is 0.2 to 0.5 ms for each search at 100 a second.

| Load | Version | Run | Searches | **CPU** | On the event loops | On the offload threads | Words p50, p99 | Phrases p50, p99 | Common phrases p50, p99 | Echo p99 |
|---|---|--:|--:|--:|--:|--:|---|---|---|--:|
| 100/s, 25 s | 0.6.0 | 1 | 2,574 | **12.33** | 3.74 | 7.82 | 2.1, 12 | 7.9, 44 | 26, 48 | 2.6 |
| | | 2 | 2,503 | **14.11** | 4.28 | 8.87 | 2.4, 11 | 8.9, 46 | 28, 61 | 2.9 |
| | | 3 | 2,432 | **10.16** | 3.27 | 6.27 | 1.6, 8.6 | 6.8, 32 | 24, 35 | 1.7 |
| | New | 1 | 2,494 | **9.83** | 5.36 | 3.47 | 2.1, 11 | 5.9, 26 | 6.4, 12 | 2.3 |
| | | 2 | 2,405 | **9.23** | 4.80 | 3.76 | 1.7, 10 | 5.5, 21 | 5.6, 15 | 1.3 |
| | | 3 | 2,505 | **7.03** | 4.93 | 1.78 | 1.9, 11 | 5.5, 20 | 6.4, 13 | 1.8 |
| 533/s, 10 s | New | 1 | 5,193 | **5.56** | 4.18 | 1.21 | 3.9, 22 | 7.1, 34 | 6.0, 20 | 2.9 |
| | | 2 | 5,178 | **5.31** | 3.98 | 1.18 | 3.3, 20 | 6.5, 26 | 6.0, 15 | 3.1 |
| | | 3 | 5,266 | **6.03** | 4.48 | 1.48 | 4.0, 22 | 7.4, 33 | 6.7, 24 | 3.0 |
| Closed loop, 10 s | 0.6.0 | 1 | 12,100 | **10.73** | 2.86 | 7.64 | 7.6, 22 | 16, 51 | 32, 65 | 5.5 |
| | | 2 | 12,049 | **10.51** | 2.79 | 7.49 | 7.6, 22 | 17, 53 | 36, 59 | 5.4 |
| | | 3 | 13,402 | **9.73** | 2.56 | 6.90 | 6.9, 20 | 15, 46 | 30, 89 | 4.7 |
| | New | 1 | 9,144 | **5.33** | 3.89 | 1.35 | 14, 35 | 18, 49 | 15, 52 | 2.9 |
| | | 2 | 11,487 | **4.50** | 3.18 | 1.25 | 11, 26 | 15, 40 | 11, 26 | 3.0 |
| | | 3 | 10,129 | **4.85** | 3.49 | 1.29 | 13, 32 | 16, 45 | 13, 35 | 2.8 |
| 250/s, 15 s, profiled | New | 1 | 3,673 | **6.42** | 4.72 | 1.34 | 2.2, 16 | 6.0, 26 | 5.9, 21 | 2.6 |

The compiler took 0.2 to 0.5 ms for each search at 100 a second, and at most 0.1 in the other steps. No thread group of the collector took more than 0.2.

- **A search costs more at a low rate,** in both versions. In two runs at 100 a second, the new offload threads also took 2 ms more than in any other step, or a fifth of a core. That looks like background work, but it was not identified.
- **The new version spends more on the event loops,** about 3.5 against 2.8 ms in the closed loop, although its total is half. At 533 a second, searches occupy 2.2 of the 4 loops, which also serve the reads and writes.
- **Its closed loop is therefore slower:** 1,010 searches a second on 5 cores, against 1,210 on 13. A machine with 8 cores would limit 0.6.0 to about 760 (calculated).

## The profile

JFR recorded `jdk.CPUTimeSample` every 4 ms in the step at 250 a second. Its 4,477 samples include native calls, and account for about three quarters of the process's CPU. Shares include callees, so the second table overlaps the first.

| Phase | Share |
|---|--:|
| Finding the matches (`ClauseMatches.findMatches`) | 56% |
| Of these, planning phrases (`PhrasePlan.createPlan`) | 43% |
| Of these, only counting the documents with all words, for the phrase's weight (`FieldLists.countCommon`) | 27% |
| Ranking (`HitCollector.collectHits`) | 23% |
| Of these, checking positions (`FieldCursor.hasPhrase`) | 12% |
| Loading the hits (`DocumentLoader`) | 6% |

| Kind of work | Share |
|---|--:|
| Reading and decrypting cached files (`EncryptedFileHandle.tryReadCached`) | 38% |
| The system call (`Libc.preadWithoutWaiting`) | 21% |
| Decryption (`StreamCipher.transformCopy`), with 12.6% in `AESCipher.engineUpdate` | 18% |
| Fetching dense lists (`StoredBitmap.loadChunk`), mostly such reads | 26% |
| Looking up terms (`SegmentCursor.seekTerm`) | 10% |
| `Intersection.addMembers` and `retainBitmap`, without callees | 7.3% and 3.5% |
| `PostingReader.decodeGaps`, without callees | 2.6% |
| `MessageDigest.isEqual`, probably the key comparison of each `Cipher.init` | 2.2% |
| Wake-ups and sends (`eventFdWrite`, `epollWait0`, `sendAddress`) | 3.4% |

## What stands in the way of 3.5 ms

From 5.6 ms, 37% must go. The gains below are upper bounds calculated from one profile; they overlap, and none was tried.

1. **The engine is the cost, not the server around it.** Matching and ranking are 79% of the samples. At this size, the server does not take three times the engine's CPU, as it seemed to at 4M documents on a busy machine; the fixed cost has little left to give.
2. **Every search copies and decrypts its lists again.** Without any such read it would take 3.4 ms. Encryption adds 1 ms to a search, far more than the [2% of the whole workload](encryption.md) on 500,000 documents.
   A cache of decrypted bitmaps was rejected for a gain of 1.13x, but against unencrypted files. Here it is bounded by 1.35x, and would need about 1.5 GB and its own erasure.
3. **A phrase's weight reads the lists of its words,** even when the pairs give all matches. Without that count a search would take 4.1 ms, and many of the reads would go with it. It changes the scores of phrases.

## Load and disk

Both nodes loaded at the same time, on one disk, in ten rounds of 1.99M documents after the first 100,000. A round began when both had finished the previous one, so the faster node had pauses for its merges. This ran once.

| | 0.6.0 | New |
|---|--:|--:|
| Sum of the rounds, s | 262 | 225 |
| Server CPU until idle, s | 1,413 | 1,737 |
| The same for each document, µs | 71 | 87 |
| Indexes, with spare files, GB | 6.11 | 6.99 |
| The log and all other files, GB | 10.61 | 10.73 |
| Data directory, GB | 16.72 | 17.72 |
| Its peak, sampled every 2 s, GB | 16.72 | 17.73 |
| Scaled to 21.7M documents, GB | 18.1 | 19.2 |

Both nodes were indexed and idle 338 s after their creation. The sizes are allocated blocks, before any update or purge. Under the main job, the fullest nodes of 0.6.0 had 20 GB, so expect about 21 GB now. That was not measured.
