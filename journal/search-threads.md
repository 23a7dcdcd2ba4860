# Where a search runs, and how many rounds it takes

**Problem.** On [twelve machines](where-the-time-goes.md#twelve-nodes-with-070) the new engine answered 1,000 to 1,080 of 1,600 searches a second, with a read p99 of 74 to 90 ms, while 2.4 to 2.7 of 8 cores idled.
A search ran on its worker's event loop until it had used a budget of about a millisecond. With 7 shards on 4 workers, the loops with two shards were full, and every read waited behind them.

**Method.** One running cluster at 32,600 requests and 1,600 offered searches a second. An experimental build read its constants from a file, so variants alternated without a restart, for 16 s each.
Merges made the CPU drift by up to a core between phases, and hosts stole 0.3 to 0.7 cores of the mean server. Only neighboring rows compare well; two values are two phases. All rows include the [cache of lists](search-cache.md).

## The budget on the loop

| Budget for each search | Searches/s | Read p50, p99, ms | Search p50, p99 | Cores: loops, other threads |
|---|--:|---|---|---|
| 3 MiB, as before | 1,428; 1,603 | 33, 107; 35, 108 | 700, 1,237; 434, 1,229 | 2.5, 1.6; 2.6, 1.0 |
| 300 KiB, ranking in a second task | 1,595 | 22, 52 | 168, 406 | 2.0, 1.9 |
| 300 KiB, ranking on the thread that matched | 1,617; 1,600 | 22, 61; 23, 56 | 259, 963; 248, 721 | 1.9, 2.0; 2.0, 1.9 |
| **None,** ranking on that thread | 1,598; 1,604 | **17, 42; 17, 44** | 109, 299; 129, 334 | 1.3, 2.5; 1.4, 2.4 |

The total CPU is the same within the drift. A budget of 300 KiB still left 0.6 cores on the loops, because it charges a cached list far less than its time, and work that exceeds it is discarded.
Ranking on the same thread showed **no gain** at 300 KiB, and was not compared without a budget. It stays because it saves a handoff by construction.

**Decision.** A global search of an index whose segments hold at least eight full buffers (480,000 documents) keeps 32 KiB of budget, so that a unique term needs no handoff. Smaller indexes and partitions keep the whole budget.
That threshold is an estimate of where a frequent word costs more than two wake-ups; it was not measured.

Another thread needs the live bits as of the search's start. Copying them would take 750 KB for each search and worker, or 1.6 GB/s on a node (calculated). `LiveSnapshots` keeps up to four copies and replays the removals instead. All rows had it, so its own gain is unknown.

## One round instead of two

Below `limit = q`, workers loaded no hit in the first round, to avoid loading 64 documents for a page of 10. The second round then repeated the barrier and **the whole search** on each worker with a hit: about half of them here, and an eighth on sixty nodes.

| | Read p50, p99, ms | Search p50, p99 | Server cores |
|---|---|---|---|
| Two rounds | 27, 75; 23, 61 | 404, 1,139; 202, 518 | 5.0; 4.4 |
| **Workers load their probable hits** | 18, 54; 19, 49 | 91, 346; 79, 214 | 4.2; 3.8 |

On sixty nodes a node loads 8 documents for each search, about 0.16 ms against 0.36 for the second rounds (calculated). On uncached data those are 4,300 disk reads a second for each node, which was not measured.

## Smaller changes

| Change | Read p99 without; with, ms | Decision |
|---|---|---|
| The loop polls after 0.3 ms of tasks instead of 1 | 61 and 56; 46. With one round: 54; 45 and 49; 42 | Taken |
| No pacing of polls | 46; 49 | Not taken |
| A quarter of the delay between a lane's rounds | 46; 53 | Not taken: the echo slowed too |
| `nice 10` for the offload threads | 34; 30 and 38; 33. Search p99: 139; 100 and 246; 129 | Not built yet. It needs a pool for searches alone, since erasure must not starve beside other processes |
| `SCHED_BATCH` for them | 34; 37 and 38; 34 | No gain |

## Wrong guesses

- That a search on the loop is cheaper than a handoff. One node with almost no reads suggested it, and raised the budget. It measured CPU, and the limit was the busiest loop.
- That the loads of a first round are the expensive part of a large cluster's search.
