# Partition feeds

**Problem.** In 0.4.0 a clinic's feed was a selector over all shards. 9,000 of them delivered 780 of 150,000 changes in 50 s, and 555 rows from the start took 26 s.

## Where the order by partition and sequence lives

| Option | Verdict |
|---|---|
| A list of (sequence, ordinal) for each partition | Not built: 16 B of heap for each document, and a new snapshot format |
| A partition tag in the key table | Not built: a page still scans the shard |
| Partition bits in the key | Impossible, because existing keys cannot change |
| Tombstones in a further namespace of the id index | Not built. That index skips updates because a document's term never changes, and its recovery relies on that |
| The id index and a tombstone index, ordered by sequence for each page | Built. It needs no new format, and only partitioned databases pay |

A document can move between the two indexes while they are read, so the scan adds every change since its start. Without that, `PartitionFeedTest` omits documents.
The first version left those documents out of `pending`, which was then no upper bound.

Ordering a whole partition for each page makes its first sync quadratic. Above 4,096 documents the copy therefore compares that cost with testing the shard's next changes.
It still copies the partition's ordinals for each page. The ratio of 200 ordinals to one load is estimated from a profile.
On 9 busy cores, four partitions with 400,000 documents in all synced at 8,500 documents/s, with one client each and pages of 100. With 2,000 feeds on each, deliveries had a p99 of 52 ms.
The quadratic version was not timed at that size.

## Live feeds

A copy could push rows with its own freshness protocol. A subscription instead runs the ordinary `_changes` query, so it inherits the barrier, the confirmation and failover. The notice is only a hint.
Its cost is that each node with a feed on a shard reads all changes of that shard.

Caching rows for returning longpolls was rejected: a request that starts after a purge could get a cached row. For the same reason a feed takes no rows from a query that started before its wait.

Tokens hold sequences of the shard, so they are encrypted. Deterministic encryption would still show whether the shard changed, and a random one alone would make
`last_seq` differ on every idle poll. So a token has a nonce, and a response without rows repeats its `since`.

## Measurements

The limit of open files was 20,000 for each process, so **100,000 feeds were not run**. With 17,400 feeds, all writes went to the 1,450 clinics that had 12 feeds each. That gives the 60,000 rows/s of the full size, but a sixth of its reconnections.
An idle feed takes 6.8 KB of heap, by the difference between 1,000 and 11,000.

`bin/scenario clinics --workers=4 --feeds=17400 --phase-seconds=20` at `647d0d1d`, on 32 cores shared with the clients, as the administrator and without an echo:

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| 1,000 first syncs, documents/s (first pass) | 151,803 (89,544) | failed | 164,881 (88,295) |
| 555 rows, p50 and p99 in ms | 9.1, 15.6 | | 6.8, 11.4 |
| Delivery p99; read p99 | 79; 5.2 | | 65; 4.8 |
| The same in the 20 s with a killed node | 395; 25 | | 439; 20 |
| Status 503, healthy and after the kill | 181; 4,508 | | 243; 8,855 |
| Steal time in s | 23.7 | 1.1 | 4.2 |

In run 2, one first sync got 100 rows twice, which the scenario then took for a failure. A hedge after 500 ms has that effect, because the reader has no position in another copy before its last page.
Such a reader now waits 3 s for its copy.

The refusals were attributed, by reading the code, to longpolls that queued for a batch reservation of 2 MiB which they did not use. They no longer take one.

Smaller runs on 9 busy cores had 8,000 feeds and 24,000 rows/s. Each figure is one run:

| Change | Effect |
|---|---|
| The last chunk shares a write with the rows | None measurable: 0.51 and 0.50 cores for writing responses |
| A longpoll defers its head for up to 1 s | 0.50 to 0.38 cores |
| Tokens of the failed copy need no query | Not measured by itself |

Socket writes remain the largest cost. In the 2 s around a kill, the JIT compiler took 1.4 cores of the two remaining nodes, and their workers 2.5.

## Defects that a review of the helpers found

- The RxDB helper removed a purged document by an ordinary deletion. If the id had been created again meanwhile, RxDB pushed that tombstone. The helper now withholds its own tombstones.
- After a restore, an id with covers and no leaf counted as wholly purged, so a device removed the last instance of a later document. `_purge_diff` now reports `lost`, or `refused` for a later root.
  RxDB keeps no history, so it cannot recognize a later root.
- The PouchDB helper fetched the server's leaves after the purge, and never repeated a failed fetch. It now fetches first.

## The cost of a feed

One run each of `bin/scenario clinics --documents 200000 --read-rate 1000 --phase-seconds 20 --idle-seconds 10`, with one write a second for 20 feeds, as at full size.
Three nodes of 2 workers shared 8 reserved cores with the clients. Each feed has a heartbeat of 10 s, and half are longpolls. Heap and CPU are sums of all nodes.

| | 1,680 feeds | 16,800 | Each further feed | 33,000 on one node, **extrapolated** |
|---|--:|--:|--:|--:|
| Heap above that without feeds | 14.6 MB | 140.7 MB | 8.3 KB | 280 MB |
| Cores, idle (0.17 without feeds) | 0.61 | 0.96 | 23 µs/s | 0.8 |
| Cores, with the writes and reads | 2.31 | 4.17 | 123 µs/s | 4.1 |
| Delivery p99; read p99; echo p99, ms | 26; 10; 4.1 | 72; 25; 3.4 | | |
| Read p99 with a killed node, ms | 12 | 272 | | |

The third row includes the writes, and overstates the cost: a lightly loaded node wakes a thread for each row, and the earlier runs carried six times these rows on 12 workers.
No feed missed a change. The larger run misses both read limits on this small machine.

Heap is linear, so nothing was changed. A review for work that grows with the number of feeds found only the accepting thread's count of open files, at most once a second, and a subscription's pass over its own waiters every 2 s.
Whether 33,000 reconnections at once keep reads within 50 ms remains unknown.
