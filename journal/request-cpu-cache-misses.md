# Why a shorter request path saved no CPU

[CPU per request](request-cpu.md) ended with a guess: far fewer objects and futures would halve the cost. The guess was wrong for the part that was built.

## Method

*Busy* is three nodes of 2 workers and the generator on 8 vCPUs of a loaded machine, with 300,000 `plain` documents. Each node ran a different variant in an open loop
under async-profiler, and a figure omits the compiler. Equal nodes differ by up to 5%. The first two changes were measured with polls 3 ms apart. *Idle* is the machine of `docs/performance.md`, where all nodes
switched between settings every 3.3 s within one run. Busy rows are single runs, and idle rows two.

## The machine

A pointer chase in C on the busy machine:

| Working set | ns for each load |
|---|--:|
| 256 KiB | 4 to 5 |
| The same, after 1 ms without an access | 15 |
| The same, after a sleep of 0.5 ms, which itself takes 40 µs of CPU | 32 |
| 8 MiB | 170 to 200 |
| 256 MiB in huge pages, and in small pages | 254, 509 |

So the guest has no usable L3 cache, and loses part of its L2 within a millisecond. A loop's iteration serves about seven requests, and a search or a purge
runs only every few iterations. The likely cost is therefore the first access to each cache line of code and data, and removing one access moves the miss to the next.
The guest has no hardware counters to confirm that.

## Changes

| Change | µs without and with it | Decision |
|---|---|---|
| Callbacks instead of futures in `Rpc` and `QuorumRead`; no encoder object for each message | 235.4, 237.5; `Rpc` itself 7.4, 6.4 | A tie. Kept for its smaller classes |
| One object for a point request and for a received proposal; no iterators, slices and digest arrays in the codecs; precomputed route properties | 237.5, 234.9 | A tie. Kept. With the row above, these paths allocate 14.8 instead of 16.4 KB, of 29 KB in all |
| Responses sent past Netty's pipeline, and shards looked up in primitive maps | 217.4, 220.9; sending 18.3, 17.2 | Rejected |
| `DocumentCache` with 4,096 slots | 220.9, 220.1; the collector 3.8, 5.2 | Rejected |
| All responses of an iteration written at its end | 254.2, 257.6 | Rejected |
| The JVM's default inlining, after 170 s of warm-up; and its default trap limit too | 196.8, 197.5; and 194.3 | Rejected |
| No compact object headers | 227.8, 226.8 | Rejected |
| New queries start every 8 or 16 ms (busy, all nodes at once, four and three alternations) | 304, 295 and 270, 260 | Kept as `QueryPacer`, with 8 ms. With its conditions, switched in one cluster (`plain`, closed loop, 200,000 documents, 8 cores, 6 s each, always off first): 108, 102; 119, 94; 105, 99. At 70% load it gained 0 to 5% |
| New writes also start every 2 or 4 ms | 295, 304 and 260, 260 | Rejected |

Not measured by themselves: `PeerHealth` drops finished watchers early, and the four readers of JSON bytes skip strings with one `JsonTokenizer`.

## The cost at 70% load

A loop uses spare time for smaller batches instead of sleeping. The idle machine's servers took 12.3 cores at 70% load and about 13 in the closed loop, and the busy
machine's took 4.5 cores at 15,000 requests/s and 5.1 at 34,000. The figure at 70% therefore shows no loss of capacity, and a faster path would mostly shorten the iterations.
Only longer intervals lower it, at the price of latency:

| Idle, at 70,000 and 82,000 requests/s | µs | Read p50, p99 in ms | Update p99 | Search p99 |
|---|--:|--:|--:|--:|
| Polls 0.5 ms apart, unless another thread has queued a task (the default) | 177, 150 | 2.2, 6 and 2.7, 8 | 14, 17 | 24, 32 |
| Always 0.5 ms | 194, 162 | 2.9, 8 and 2.5, 7 | 17, 17 | 35, 30 |
| 1 ms | 170, 144 | 4.5, 10 and 5.1, 11 | 18, 22 | 34, 45 |
| 1 ms, and barrier polls every 8 ms | 163, 140 | 4.5, 10 and 5.2, 11 | 16, 21 | 37, 44 |
| 1 ms, and commits every 4 ms instead of 2 | 157, 135 | 4.7, 9 and 4.9, 10 | 19, 23 | 35, 42 |
| 1.5 ms, with 2 ms of tasks between polls | 155, 131 | 6.4, 14 and 6.9, 15 | 20, 25 | 40, 47 |
| 2 ms, with 3 ms of tasks, and both longer periods | 138, 119 | 8.3, 19 and 8.5, 19 | 25, 29 | 56, 61 |

Percentiles are medians of single seconds. The order of the settings was fixed, so periodic work biases them: the first two rows should be about equal.
The first run had 130 failed requests, whose cause was not recorded. The poll interval stays: 8% less CPU at partial load does not justify twice the median read latency.

Wrong guess: that handoffs between workers are a large cost. With one worker for each node and the same rate for each worker, a request took 295 µs instead of 226.
That run also shared its commits and periodic work among half as many requests.

## Read p99 in the closed loop

The rise from 13 to 17 ms since 0.4.0 is only partly explained. A read passes through about five iterations, so its p99 follows their length: on the idle machine it was
14 to 15, 24 to 25 and 28 to 31 ms with 1, 2 and 3 ms of tasks between polls. On the busy machine the rise did not reproduce (59 ms for 0.4.0, 49 for `2b8d55d1`),
but a read's task waited 0.58 ms in the scheduler instead of 0.39. The new class `backlog`, with half the weight of reads and long tasks, is the suspect; it was not isolated.

Both releases spend 1% of their CPU in ZGC's entry barriers, which each compiled method passes once after each phase of a collection. That time arrives in bursts.

## Not built

| Idea | Its share of the profile | Why not |
|---|--:|---|
| An own HTTP parser | 2% | It would have to repeat Netty's checks against request smuggling |
| Reading records through the mapping instead of `preadv2` | 5% | A page fault blocks the loop, and an I/O error surfaces in unrelated code |
| Peers apply a proposal without loading the previous state | 2% | Rules, the field history and reads before the sync need its body |
| Anti-entropy that skips replicated writes | 2% | Most of its cost is for each shard; [batch digests](request-path.md#per-write-checks-against-batch-digests) gained nothing |

A peer already answers a digest from its key table, a response already copies the stored body unparsed, and a write is already validated in one pass.
