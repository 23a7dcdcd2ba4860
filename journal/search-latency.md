# Search latency and cost

**Problem.** At 70% load, search p99 was 108 ms on `plain`. In the closed loop, the median `clinical` word search took 934 ms. In a split, p99 was 1 s.

All figures are single runs on a busy machine. Cluster runs had 8 cores and 2 to 13% of steal time.

## Queueing

Timers around each step refuted the first guess, that searches wait for the index or for anti-entropy rounds. Of a median of 137 ms in a closed loop, the barrier took 23 ms,
the index and the search 0.3, and the confirmation 20. Under 1% of the barriers needed a round. A search passed the `query` queue about eleven times, and that class
needed over half of the time of `write` with half of its weight.

- Steps that only pass a request or a result to another worker skip the queue, at the expense of their class. Every evaluation still passes it.
- `query` has the weight of `write`. The cost is that a flood of queries now takes as much of a saturated loop as the writes.
- The queries of one loop iteration share a confirmation.
- The path has no `Stream`. Code that runs for 1% of the requests is never in the CPU's caches, and one stream took about 20 µs.

These were measured only together, on three nodes of one worker, 32 shards, 250,000 `plain` documents and `--query-factor 4`. The host was slower in the first row, so compare with the reads.

| p50, p99 in ms | Open loop, 11,000/s: read | Search | `_changes` | Closed loop: read | Update | Search |
|---|--:|--:|--:|--:|--:|--:|
| Before | 6.7, 39 | 60, 375 | 55, 348 | 14, 46 | 36, 160 | 167, 463 |
| `0287c56a` | 3.5, 18 | 16, 139 | 22, 102 | 11, 31 | 37, 133 | 80, 185 |

Skipping the confirmation if no unconfirmed change matches the query was rejected by reasoning: one batch can replace a saved state that the index never saw.

## Waits for background work

These were found in the code. `IndexLagTest` reproduces the first two; no gain was measured by itself.

| Wait | Change |
|---|---|
| After a failover, for 10 s of deferred changes | A copy defers at most 256 KiB, or one second of changes. By the key distribution, those copies index a fifth more documents |
| While both text indexes of a worker flushed, their buffers exceeded the budget, and no batch ran | Frozen buffers may use what the active ones leave |
| A new segment or a larger term table held the index's lock in the `maintenance` queue | They use `backlog` |
| While one search inverted a buffer, each later one queued for the lock and another thread | They check the cost again under the lock |

A flush also inherited the disk priority of the query that filled its buffer. It is now maintenance.

## Execution

One worker's share of 5M documents: 416,000 `clinical` documents in 11 shards after 600,000 updates, in five segments and a buffer. The builds ran at the same time and
returned equal results. Values are CPU µs for ten hits, as the mean of two passes.

| Build | Word | `AND` | Code | Date | Two words | Other scripts | The workload's mix |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 92 | 452 | 1,417 | 818 | 2,147 | 2,183 | 817 |
| A list is read once, instead of in each of three passes | 83 | 354 | 1,284 | 379 | 2,035 | 1,999 | 711 |
| Also: seeks in undecoded bitmaps, one checksum, and score bounds from the shortest list | 83 | 314 | 1,152 | 358 | 1,814 | 2,031 | 668 |

| Further change | Result |
|---|---|
| Prefetching the tokens of buffered phrase candidates | The mix on 83,000 documents: 215 to 204 µs. Kept |
| Exact counts up to twice the count limit, instead of eight times | 204 to 195 µs. Rejected: more counts become lower bounds |
| Reading uncached segments concurrently | With no file cached, the median word took 4.1 and then 3.5 ms, and a code 12.3 and 10.3. Kept |

Before the last row, a small `cold` scenario (300,000 documents, one worker, 6,000 requests/s) had a p99 of 13 ms for reads, 48 for writes and 114 for searches, which misses 100.
In its split, one node's searches had a p99 of 247 ms in the first 5 s, and then at most 90.

## What remains

A profile of `clinical` with two workers, `q=128` and 400,000 documents, at 245 µs per request:

| Part | µs |
|---|--:|
| Term table, and postings of searched buffers: nearly all cache misses | 10 |
| Loading documents for the text and field indexes | 6 |
| Tokenizing; hashing for the field index | 3; 4 |
| Flushes and feeders | 7 |
| Matching, verifying phrases, ranking and loading hits | 19 |
| Barriers, notices and confirmations | 9 |
| Coordinators | 9 |

**Indexing is no cheaper than before,** and the field index has added to it. Not built:

- Skipping updates that keep their text. It needs a hash for each document, and every update of the workload changes the text.
- Reads from mapped files, which would save up to a fifth of a search. An I/O error would then [stop the node](bugs/N123-failed-mapped-read.md).
- Buffer postings in 1,024 sequential buckets. By estimate, the scans of searches cancel a third of a gain of 2 µs.

A phrase of a rare and a frequent word reads a page of positions for each candidate, so its cost grows with the database. At 5M documents, the mix above is about 80 µs per request.
