# CPU per request in 0.5.0

The target was half of release 0.4.0 on the `plain` workload, about 65 µs, and a third of it on [`clinical`](clinical-workload.md). The roofline is 53 µs.

## Method

Three nodes of 2 workers and the generator ran on 9 cores of a machine with a load average of 40 to 75, on 300,000 documents with heaps of 2 GB. Separate runs differed by
up to 20%, so each node of one cluster ran a different variant, under async-profiler with kernel frames. A figure is three times a node's samples per request
of the cluster, without the compiler. Equal nodes differed by up to 2%. Every row is a single run.

## Changes

| Change | µs without and with it | Decision |
|---|---|---|
| One `preadv2` instead of `mincore` and `pread`, after consecutive hits in a file | `mincore` took 3.4 of 79, and left the profile | Kept |
| `DocumentCache` with 1,024 slots for each worker | 107.3, 103.9 | Kept |
| The same with 8,192 slots | 107.3, 106.8; the collector rose from 4.6 to 8.9 | Rejected |
| The heap in huge pages (`HeapPages`) | 90.6, 89.4, with 3% more client requests | Kept |
| That, response heads as bytes, and a shortcut in the digest of empty covers | 130.6, 123.6 | Kept; not separated |
| Less inlining | A tie | Kept for the [warm-up](restart-latency.md) |
| G1 with a goal of 5 ms | 86.3, 80.8 and 90.6, 86.0, with 23 and 7% more client requests | Rejected: pauses of 4 to 16 ms twice a second, against a read p99 of 15 ms |
| The parallel collector | 86.3, 82.8, with 25% more client requests | Rejected: no better than G1 |
| 3 ms of tasks between two polls | 102.3, 98.7, with 10% fewer client requests | Rejected: a tie, and a higher read p99 |
| Netty's pooled allocator, huge pages for `malloc`, no accessibility checks, AVX2 only, no safepoints in counted loops, more allocation prefetch | Within 2% | Rejected |
| `ZTenuringThreshold=1` | The collector fell from 5.1 to 4.3, and from 5.6 to 4.8 | Not adopted: under 1%, and not tried on a large heap |

Removing whitespace by whole strings and scanning multibyte text in one loop were not measured.

## Wrong guesses

- **That a larger cache is better.** ZGC copies each live young object in every collection, and an entry has about eight.
- **That the cache is invisible.** It hid a damaged record from `verify`, as `storage-speed.md` had warned. Loads of the full history now bypass it.
- **That the profile has a largest cost.** After `mincore`, only the write of the response and the read of a record reach 5%.

The profiles also showed that compressing every first record on the loops cost 11.5 µs, so compression now starts at a threshold.

## Result

Both targets are missed. `docs/performance.md` has the method: an idle guest of 32 vCPUs, 4 workers, 1M documents, closed loop, in the order of the rounds.

| Requests/s; CPU µs per request | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| `plain`, 0.4.0 (`ed9c8653`) | 100,026; 127.6 | 99,712; 126.1 | 106,800; 119.8 |
| `plain`, `47473032` | 115,457; 112.2 | 114,312; 110.5 | 127,071; 101.6 |
| `clinical`, 0.4.0, with about 4,300 failed requests | 62,111; 222.6 | 64,754; 214.9 | 64,319; 215.1 |
| `clinical`, `47473032` | 85,425; 165.6 | 88,008; 159.6 | 89,839; 157.0 |
| MongoDB, with 8, 0.4 and 2.5% of steal time | 23,873; 636.6 | 27,559; 604.5 | 26,530; 618.3 |

On the busy machine, `clinical` had fallen from 482 to 160 µs, which looked like the target. But 0.4.0 refuses phrase searches once they queue, so its figure depends on how many it refuses.
The closed loop's read p99 rose from 13 to 17 ms; the cause was not determined.

## What remains

One profile of 106 µs on `plain`:

| Part | µs |
|---|--:|
| Indexing with positions, and its loads and flushes (0.4.0: about 8) | 17 |
| HTTP: socket calls 10, decoding, authorization, parsing and encoding 12 | 22 |
| Edits on three copies | 17 |
| Quorum reads | 10 |
| Commits, compaction and erasure | 12 |
| Compiler and collector | 10 |
| Searches, anti-entropy, the peers' sockets and the scheduler | 18 |

The Java code probably waits mostly for memory; the guest has no hardware counters to confirm it. A request allocated 20 KB before the cache, so the requests in flight on one
worker fill its 2 MB L2 cache. Halving the total needs a request path with far fewer objects and futures, and cheaper indexing.
[An attempt at the former](request-cpu-cache-misses.md) gained nothing.
