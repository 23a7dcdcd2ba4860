# Where the time goes on sixty nodes with 400M documents

**Question.** At the brief's size, how far is each phase from what the hardware permits, and is the cause work, a long tail, or waiting?

**Setup.** Sixty servers of 4 workers in three zones and ten generators, each a virtual machine with 8 AMD EPYC cores and 32 GB; `q=128`, `-Xmx12g -Xms4g`, compression always on, no TLS.
The document count and the request rate are the brief's. The `clinical` documents have **400 B instead of the benchmark's 1.5 KB**, because a machine had 24 GB of disk; its files took 15 to 18 GB, nearly all cached.
The network is a software tunnel that uses the machines' cores, and processors differ by up to a factor of two. No slow machine was discarded.

Run A is `c25b2a08`, and run B is `52c82b3e`, which adds the [fixes of overload](bugs/C12-searches-collapse-in-overload.md). **Each ran once, on different machines,** so small differences mean nothing. No answer was wrong.

Each generator used six nodes. It loaded 40M documents (`bench --phase load --load-concurrency 64`), and then sent 16,300 requests/s (`--no-queries --connections 2048 --timeout 10`). A second process with 100,000 documents of its own
sent the global searches (`--query-factor 10000`), so that their rate could change without a new scan. Every 2 s, each machine recorded `/proc/stat`, `/proc/diskstats`, its threads' CPU time and its metrics.

## The table

Times are seconds. The five middle columns divide the 8 cores of the mean server, up to the 90% mark. *Sending* is the tunnel and the rest of the system; the servers' own socket calls count as computing.
*Disk* is I/O wait, with the device's utilization. *Stolen* is time that the host gave to other guests.

| Phase | Run | Took | Limit | Half, 90%, last | Computing | Sending | Disk | Stolen | Idle | The idle cores waited for | Why the last were last |
|---|---|--:|--:|---|--:|--:|--:|--:|--:|---|---|
| Load, by generator | A | 567 | 22 | 376, 462, 567 | 2.9 | 0.8 | 0.1 (22%) | 0.8 | 3.3 | Batches: the generators' connections collected at the slowest coordinators | One coordinator lost 3.6 cores to its host and collapsed. Its generator was moved to other nodes at 470 s |
| | B | 568 | 22 | 488, 566, 568 | 3.5 | 1.0 | 0.1 (27%) | 0.5 | 2.8 | The same | Four generators had a coordinator that took 5 to 11 s for a batch, most with 2 to 3 cores stolen. They were moved at 210 s |
| 163,000 requests/s without searches | A | | | See below | 1.3 | 0.9 | 0.1 (23%) | 1.1 | 4.4 | Requests | One server lost 5.3 cores, and its write tasks queued for 21 ms against a mean of 0.5 |
| | B | | | | 1.5 | 1.1 | 0.1 (27%) | 0.7 | 4.4 | Requests | The network: a bare echo had a p99 of 25 ms |
| With 1,600 searches/s | A | 155 answered a second | 8,200 | | 2.8 | 0.9 | 0.1 (28%) | 0.9 | 3.2 | One replica set, which every search needs | Its three nodes spent 1.5 to 2.1 s a second on queries, against a mean of 0.6, and ran them after their clients had gone. One had 4.5 cores stolen |
| | B | 473 answered a second | 8,200 | | 3.8 | 1.1 | 0.1 (32%) | 0.6 | 2.3 | Admission: a search is refused while one replica set has a backlog | The six busiest servers had at most 1 idle core, and 1.1 to 3.3 stolen |
| Heal of a zone after 70 s, by node | A | 17 | 0.3 | 7, 11, 17 | 3.4 | 0.9 | 0.1 (28%) | 0.7 | 2.8 | Not measured | The last two belong to the replica sets that searches saturated |
| | B | 32 | 0.3 | 12, 18, 32 | 3.9 | 1.2 | 0.2 (31%) | 0.3 | 2.4 | Not measured | The last has 7 shards instead of 6, and a peer with much steal; the one before it had 2 cores stolen. Catch-up yields to requests |
| `verify --concurrency 4`, by server | A | 401 | 16 | 165, 207, 401 | 3.2 | 0.0 | 0.2 (19%) | 0.5 | 4.1 | Work: 4 copies at a time, on 4 workers | One server lost 3.6 cores, and its two peers, with 0.1 and 0.3 stolen, waited for it. All 1,211,125,122 records were identical |

The causes in the last two columns are read from the samples, and were not confirmed by removing them. The samples end 311 s into `verify`, when only that replica set still worked.

Single requests, in ms, as the median and the p99 of all generators. A failed read counts as 100 s. Search latencies are omitted where they would mostly be those of refusals.

| Offered searches/s | Run | Echo | Read | Update p99 | Searches answered a second | Search | Seconds measured |
|---|---|---|---|--:|--:|---|--:|
| 0 | A | 2.8, 49 | 16, 131 | 230 | | | 46 |
| | B | 4.6, 25 | 21, 61 | 75 | | | 30 |
| 150 | A | 3.5, 49 | 21, 191 | 475 | 117 | 799, 5,538 | 16 |
| | B | 5.5, 43 | 28, 104 | 168 | 153 | 338, 1,044 | 17 |
| 400 | A | 3.3, 65 | 23, 246 | 532 | 148 | | 15 |
| | B | 6.0, 47 | 39, 180 | 381 | 349 | | 11 |
| 800 | A | 3.8, 69 | 30, 285 | 705 | 43 | | 17 |
| | B | 5.6, 49 | 41, 240 | 440 | 395 | | 11 |
| 1,600, the main job | A | 3.3, 128 | 21, 285 | 518 | 155 | | 40 |
| | B | 5.4, 77 | 43, 391 | 324 | 473 | | 60 |
| 1,600, a zone cut off | A | 2.7, 44 | 22, 375 | 901 | 184 | | 69 |
| | B | 4.1, 30 | 39, 159 | 287 | 367 | | 69 |
| 1,600, the heal | A | 3.0, 60 | 24, 181 | 485 | 139 | | 24 |
| | B | 4.2, 55 | 36, 208 | 352 | 143 | | 24 |

In both runs, 0.08% of the reads failed in the split, probably because the generators had sent them to the zone. The echo is 100 B over TCP from each generator to its six servers, five times a second.
In A, two generators started their searches late, so the offered rates were up to a tenth off. A closed loop of 24,000 connections on 1M of the documents, without searches, served 608,000 requests/s in A, with 3.3 cores idle and a read p99 of 130 ms.

## How the limits were counted

They use single-thread measurements of components on a similar guest, and ignore coordination.

| Phase | Count |
|---|---|
| Load | A copy of 1.5 KB takes 4 µs to store, 10 to index and 6.5 to compress. A quarter of that, and 3.5 µs for a batched message, is 8.7 µs. 1.2 billion copies on 480 cores take 22 s; the disks need 9 s |
| Read | Two round trips of the echo: a median of 6 to 11 ms, against 16 to 43 measured. The p99 cannot be below the echo's |
| Search | Lucene ranks the top 10 of a term in 80 µs for each million documents, so 32 ms for 400M. The 262 idle cores then answer 8,200 a second. Half of the workload's searches are phrases, which cost more, so this is optimistic |
| Heal | A node missed at most 150,000 changes, at 8.7 µs on 4 workers |
| `verify` | A server reads 17 GB at 1,050 MiB/s |

## What stands in the way

No phase is within twice its limit, and the main job misses its targets: read p99 is 391 ms against 50, and 70% of the searches are refused.

1. **The servers are busy with searches, so each needs less to do.** An answered search took 0.28 core-seconds in B (0.58 in A), nine times the limit. 1,600 a second would need 450 cores, and 262 were idle.
   On a saturated server of A, half of the profile's samples were in `HitCollector.collectHits`, 27% in `ScoreFilter.retainCompetitive` and 22% in `ClauseMatches.findMatches` (inclusive). Searches also double the median read.
2. **The slowest replica set limits all searches,** while the median server has 2.5 idle cores. With 128 shards on 20 sets, eight sets have a sixth more data.
3. **During a heal, search goodput falls to a third** in B. The cause was not established. B also refused 12% of the searches at 400 a second, below its peak.
4. **A slow coordinator holds its clients' connections.** It waits for its own workers with every batch, and clients do not avoid it. One generator alone, on 15 healthy nodes with 192 connections, loaded 621,000 documents/s, two thirds of the rate of all ten.
5. **This network cannot show the 50 ms.** Under the main job, the bare echo alone has a p99 of 77 ms.

## Wrong guesses

- **That the scheduler's queue delay shows an overloaded copy.** In A's collapse it was 4 ms on average and 108 ms at most, while searches took over 10 s. They waited in the indexes' own queue.
- **That 1.5 KB documents fit.** A rehearsal with 500 B needed 1.03 KB of disk for each copy, and so 22.5 GB on a node with 7 shards.

# Twelve nodes with 0.7.0

**Question.** With 20M documents on each node, does the new search engine answer 1,600 global searches a second beside the node's share of the requests, with a read p99 of 50 ms, also while a zone is cut off and heals?
Which values of `read_mode`, `connection_mode`, `search_batching` and `placement_width` are best over a real network? One machine cannot tell: it holds one node of this density, and its nodes share cores and have no network between them.
Twelve servers are the smallest cluster with several replica sets in which a search costs each node what it costs on sixty.

**Setup.** As in the first paragraph, with twelve servers, two generators, `q=26`, 80M documents, 32,600 requests/s, encryption, and the settings that `bench/scripts/write-node-config` writes. Six nodes hold 7 shards and six hold 6. All files took 18.6 GB on the former
after the load, and 21.5 GB after 38 minutes of updates. No machine was discarded, and no answer was wrong. `bench host` and `bench table` made the tables.

## First run

*Start* is `0e0f99dc`; some of its files had left the page cache (a quarter on one of two inspected nodes). *Improved* adds the [cache of lists](search-cache.md), [searches on other threads and in one round](search-threads.md), and all files were read once before it.
Each row is one phase. The columns of cores are means over all twelve servers, the cut-off ones included.

| Phase | Build | Seconds | Computing | Sending | Disk | Stolen | Idle | Why the rest waited; the last machine |
|---|---|--:|--:|--:|--:|--:|--:|---|
| Load (limit 22 s; the generators ended after 357 and 419) | Start | 423 | 4.4 | 0.6 | 0.1 (27%) | 0.5 | 2.2 | Not measured. The busiest server had 1.1 idle cores |
| No searches | Start | 20 | 1.5 | 0.7 | 0.2 (26%) | 0.6 | 4.9 | Requests |
| 1,600 searches/s | Start | 30 | 4.3 | 0.8 | 0.1 (31%) | 0.3 | 2.4 | The loops with two shards, which ran the searches |
| 2,500 searches/s | Improved | 30 | 4.1 | 0.8 | 0.1 (26%) | 0.4 | 2.6 | Requests |
| 1,600, a zone cut off | Improved | 48 | 2.9 | 0.5 | 0.1 (19%) | 0.3 | 4.2 | A server with 7 shards and 1.3 stolen cores: 4.8 computing, 1.1 idle |
| 1,600, 10 s after the heal | Improved | 27 | 3.5 | 0.7 | 0.1 (27%) | 0.4 | 3.1 | Requests |

| Phase | Build | Echo p50, p99 | Read p50, p99 | Seconds over 50 ms | Update p99 | Searches/s | Search p50, p99 | Failed reads, searches |
|---|---|---|---|--:|--:|--:|---|---|
| No searches | Start | 4.3, 13 | 13, 29 | 0 of 20 | 35 | | | |
| 1,600 searches/s | Start | 4.8, 14 | 28, 74 | 30 of 30 | 91 | 996 | 623, 1,376 | 0, 38% |
| 1,600 searches/s, three phases | Improved | 3.5, 12; 4.2, 16; 2.8, 14 | 16, 45; 18, 44; 15, 43 | 3 of 48 | 59 to 65 | All | 72, 232; 70, 185; 66, 257 | 0, 0 |
| 2,500 searches/s | Improved | 2.6, 10 | 16, 41 | 1 of 30 | 57 | 2,487 | 74, 242 | 0, 0 |
| A zone is cut off: the first 11 s | Improved | 2.4, 9 | 16, 53 | 4 of 11 | 285 | 1,302 | 467, timeout | 0.4%, 15% |
| The next 48 s | Improved | 2.8, 11 | 17, 45 | 6 of 48 | 78 | **1,450** | 444, 979 | 0, **10%** |
| The heal: the first 10 s | Improved | 2.4, 8 | 15, 41 | 2 of 10 | 59 | 1,614 | 183, 602 | **0.4%**, 0.5% |
| The next 27 s | Improved | 2.6, 10 | 14, 35 | 0 of 27 | 48 | 1,598 | 57, 164 | 0, 0 |

The generators also sent to the cut-off zone until they ejected it, which explains the timeouts of the first 11 s. In the heal, a returned node answered one read, and then 1,150 requests with 503 for 1.3 s, because it could not confirm the rights.

**The limit.** A median read needs three round trips of the echo, 8 to 13 ms, and took 15 to 18. Overlapping searches share their barriers and index batches, so 2,500 a second cost little more than 1,600; merges moved the CPU by as much.

**Settings,** alternated twice at 700 searches/s on *Start*, as read p50 and p99: `forward` with `shared` 22, 60 and 21, 50; `direct` 19, 56 and 17, 51; `per_worker` 23, 64 and 22, 56; both 21, 67 and 17, 51; `search_batching` 24, 57 and 20, 49.
At 1,600 offered, batching and `query_routing: nearest` changed the goodput by under 2%. On *Improved*, `direct` gave 15, 43 and 12, 30 against 18, 54 and 19, 49.
`per_worker` costs 0.3 cores of tunnel and gains nothing here. `direct` wins, but on sixty nodes it doubles the peers of a coordinator, so its default waits for that run.

## Second run

**Question.** Does the product's own code, with the batch path, segment transfer and the CPU budget, keep these figures? Does a wider placement answer all searches while a zone is down, by spreading the slowest server's load?
How long do the replacement of a node and growth by three nodes take under the main job? Moves and a wider placement need several replica sets at this density, so one machine cannot tell.

Build `2e46d846` ran on other machines, first at `placement_width` 8, and after a new load at the default of 2. No answer was wrong.
**During width 2, one generator's host stole 2.4 to 4.1 of its 8 cores,** and its bare echo took up to 5.7 s. So those rows give both generators, and then the other one alone, which sent half of the load.
One server lost 2.7 cores at width 8, and 1.2 at width 2.

| Phase | Seconds | Computing | Sending | Stolen | Idle | Searches/s | Failed searches | Both: echo p99; read p50, p99; search p99 | The healthy generator: the same; seconds over 50 ms |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| Width 2, from 20 s after the first search | 30 | 3.3 | 0.6 | 0.3 | 3.6 | 1,590 | 0.1% | 5,636; 25, 1,311; 1,008 | 5; 11, **61**; **508**; 9 |
| The next phase | 29 | 3.3 | 0.7 | 0.3 | 3.6 | 1,596 | 0 | 3,031; 24, 1,147; 758 | 4; 10, 37; **255**; 3 |
| A zone is cut off: the first 11 s | 11 | 2.8 | 0.5 | 0.2 | 4.4 | 1,354 | 12% | 586; 15, 322; timeout | 4; 10, **139**; timeout; 5 |
| The rest of the split | 43 | 2.7 | 0.5 | 0.1 | 4.6 | 1,581 | 1.5% | 41; 13, 75; 639 | 4; 10, **56**; **602**; 10 |
| The heal: the first 10 s | 10 | 3.4 | 0.8 | 0.2 | 3.4 | 1,626 | 0 | 20; 13, 47; 455 | 6; 11, 38; **447**; 0 |
| The next phase | 28 | 3.1 | 0.7 | 0.2 | 3.9 | 1,602 | 0 | 112; 14, 95; 189 | 5; 10, 27; 161; 0 |
| 2,500 offered; the slow generator fell behind | 18 | 4.0 | 0.8 | 0.2 | 2.8 | 2,397 | 0 | 75; 15, 88; 573 | 4; 11, 36; 340; 2 |
| A node is killed, emptied and rebuilt | 120 | 3.4 | 0.8 | 0.2 | 3.4 | 1,546 | 3.5% | 83; 16, 116; 995 | 5; 11, 43; **991**; 8 |
| After it | 20 | 3.1 | 0.7 | 0.2 | 3.9 | 1,602 | 0 | 40; 13, 53; 114 | 4; 10, 21; 101; 0 |
| Three nodes are added | 290 | 3.0 | 0.7 | 0.2 | 3.9 | 1,596 | 0.05% | 48; 13, 56; 277 | 4; 10, 25; 238; 0 |
| Width 8, two phases | 59 | 3.8 | 0.9 | 0.4 | 2.8 | 1,600 | 0 | 15; 15, 59 and 53; 324 and 266 | |
| Width 8, the rest of the split | 43 | 2.8 | 0.6 | 0.4 | 4.2 | 1,536 | 4.6% | 21; 17, 154; 975 | |
| Width 8, the heal's first 10 s | 10 | 3.9 | 0.9 | 0.4 | 2.6 | 1,659 | 0.2% | 15; 16, 69; 762 | |

| Operation, at width 2 | Took | Release 0.6.0, under a tenth of the searches | Limit | The tail |
|---|--:|--:|---|---|
| Load of 80M documents, by generator | 202 and 383 s | 365 s | 22 s | The slower generator used the server with the most steal, and had steal itself. 3.2 cores idled |
| Rebuild of 19.8 GB, from the restart | 120 s | 363 s | A raw copy of 21.1 GB between two of the machines took 53 s: **2.4 times** for the same bytes | The copies served after 87, 112 (2), 114 (2), 117 and 120 s, so few regain their third copy early |
| Growth by three nodes: 15 moves | 290 s | 640 s | About 35 s for each target's 14 GB: **8 times** | Five moves ran at a time. Half had finished after about 170 s |

**Findings.**

- The 503s of the first run's heal are gone.
- Width 8 showed no gain, and took about 0.7 more cores. Its slowest server was slower, so the comparison is weak. The default stays 2.
- Steering did not take the clients off the server that lost 2.7 cores, whose URL had the highest read p99 in most inspected seconds.
- The compiler took 0.2 to 0.3 cores for over a minute after the first search, and again after the split. It probably explains the first phase; that was not confirmed.
- While a zone is down, single seconds have a read p99 of 240 to 450 ms through every URL. The cause is unknown. A stall of a remaining copy cannot be hedged then.
- The generator kept sending about one `_changes` a second to ejected URLs in the first run. The cause is unknown.
