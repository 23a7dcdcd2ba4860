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
