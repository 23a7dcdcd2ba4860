# Measurements of 0.2.0

The performance page of release 0.2.0, without its charts.

All figures are for the main workload at `q=128` with 3 copies. Syncs, the text
index on every copy, authentication and answer checks are on. CPU is user plus system time of all server
processes, background work included. No run of PurgeDB had a wrong answer. The machines were virtual and their hosts shared:
repeats differ by up to 20%, so compare only rows of one table. The JIT compiler needs about a minute of load.
The journal has the causes of the missed targets.

## One machine

An otherwise idle KVM guest with 32 AMD EPYC vCPUs and one virtual disk (ext4) ran three nodes of 4 workers and the generator, on
5M documents. Release 0.1.0 and `13ea0b7` alternated, each with a new cluster. Values are the median and range of 3 runs.

```sh
bin/measure-workload CHECKOUT OUTPUT_DIRECTORY 'first:closed:45:20:--threads 5' closed:closed:5:30 \
  'open:70:5:30:--connections 8192' 'burst:50:3:15:--connections 8192 --extra-purges 30000'
```

Each step is `name:load:warm-up seconds:measured seconds`, and starts once the nodes use less than one core.

| Step | Measure | 0.1.0 | `13ea0b7` |
|---|---|--:|--:|
| Load | Seconds | 58 (56 to 61) | 54 (52 to 58) |
| First closed loop, 5 generator threads | Requests/s | 108,806 (96,602 to 113,047) | 123,275 (109,676 to 137,091) |
| | CPU per request, µs | 101 (97 to 117) | 100 (92 to 107) |
| Closed loop, 8 threads, 2,048 connections | Requests/s | 97,908 (94,959 to 101,346) | **125,812** (123,969 to 126,457) |
| | CPU per request, µs | 116 (112 to 122) | **93** (93 to 96) |
| | Read p99, ms | 29 (23 to 29) | 29 (27 to 30) |
| | Update p99, ms | 213 (209 to 246) | 123 (107 to 153) |
| Open loop at 70% of that | Requests/s | 68,600 | 87,996 |
| | CPU per request, µs | 147 (141 to 157) | 117 (114 to 118) |
| | Read p99, ms | 35 (18 to 42) | 26 (20 to 108) |
| | Update p99, ms | 324 (218 to 436) | 219 (184 to 397) |
| | Purge p99, ms | 279 (149 to 283) | 221 (131 to 291) |
| Open loop at 50%, plus 30,000 purges/s | Requests/s | 48,790 | 62,812 |
| | Read p99, ms | 23 (14 to 29) | 19 (13 to 21) |
| | Read p99 of the worst second, ms | 45 (35 to 91) | 46 (23 to 68) |
| | Update p99, ms | 244 (139 to 432) | 216 (108 to 299) |
| All steps | Longest garbage collection pause, ms | 0.6 | 2.5 |

- Background work after the closed loop took another 3 to 13 CPU seconds, or 1 to 3.5 µs per request.
- In one run of `13ea0b7`, 10 of 2.6M requests at 70% were refused. No other request failed.
- At the end of a burst, a node still retained about 560,000 purge records, as many as the burst made. No index erasure was overdue, but the step
  is too short to test the erasure deadlines.
- The nodes share one disk, and write 390 to 510 MB/s to it in the closed loop. Its stalls limit the throughput and set the write latency.
- The roofline, computed from component costs without queries, merges of revision trees or anti-entropy, is 53 µs.

## Other databases

The same kind of machine ran each system with three copies on 100,000 documents, in three alternating rounds of 20 s in a closed loop.
Only PurgeDB had the text index and the queries. Values are the median and range.

```sh
export ROUNDS=1 DOCUMENTS=100000 DURATION=20   # one round
WARMUP=40 bin/compare-peers PEERS purgedb CHECKOUT_OF_e7aba46
WARMUP=8 bin/compare-peers PEERS mongodb
WARMUP=5 bin/compare-peers PEERS couchdb-q2
```

| System | Connections | Requests/s | CPU per request, µs | Relative |
|---|--:|--:|--:|--:|
| PurgeDB, `13ea0b7` | 2,048 | 158,063 (144,938 to 164,991) | 82 (79 to 87) | 1 |
| PurgeDB's first working version, `e7aba46` | 2,048 | 103,449 (94,295 to 106,655) | 132 (129 to 143) | 1.6 |
| MongoDB 8.3.7, majority and journaled | 1,024 | 25,430 (21,953 to 26,032) | 672 (658 to 699) | 8.2 |
| CouchDB 3.3.1, `q=2` | 96 | 785 (747 to 790) | 5,609 (5,577 to 6,005) | 68 |

Each peer has the settings with the least CPU per request in single short trials. For CouchDB that is `q=2` with one scheduler per node;
with `q=8` or `q=32` and three schedulers it serves about 1,600 requests/s, at 8,600 µs. Its best figure on any machine was 3,800 µs, against which
the ratio would be 46. The checks counted 9 to 33 wrong answers in each of its runs. On 8 cores, MongoDB with a text index took 11,400 µs.

## Several machines

Each node was a virtual machine with 4 cores, 16 GB and 2 workers, in one of three zones. The network was a software tunnel with a round trip of
at least 3 ms, which took more of a node's CPU than the server did. Generators ran on other machines, each with its own `--partition`. All figures are single runs.

| Nodes, with 0.9M to 1.5M documents | 3 | 12 | 30 | 60 |
|---|--:|--:|--:|--:|
| Requests/s, closed loop | 47,000 | 97,000 | 139,000 | 209,000 |

The first three ran at `59010a8`, and the 60 nodes at `dd44dbc`. The rest of this section is from 60 nodes at `dfcc3a4` with 401M documents.
396M of them had 150 B, because of the size of the disks. The traffic went to 4.5M of 1.5 KB.

| 60 nodes | |
|---|---|
| Load, with the text index | About 600,000 documents/s |
| Closed loop, 6,000 connections | 181,000 requests/s |
| One node, 21.9M copies | 5.4 GiB live, 6.8 GiB of log, 1.9 GiB of index |
| Restart of all nodes after `kill -9` | Median 9.9 s; 59 nodes within 15 s; longest 18.1 s |
| `bin/purgedb verify` after the faults below | 1,209,766,555 records in 376 s; all copies and indexes identical |

At 163,000 requests/s, open loop, one node was killed without closing its connections and restarted as after a reboot. Then one zone
was cut off for 90 s, together with its third of the generators, which afterwards sent their backlog. The copies converged within 30 s of the heal. No answer was wrong.

| Median second | Healthy | Node killed | Split | After the heal |
|---|--:|--:|--:|--:|
| Requests/s | 163,000 | 163,000 | 108,000 | 197,000 |
| Read p99 through the median node | 59 ms | 58 ms | 185 ms | 74 ms |
| Read p99 through the worst node | 664 ms | 746 ms | 5 s | 735 ms |
| Failed requests through the other nodes, in the whole phase | 0 | At most 1 | 0.4% | 0.6% |

The last two columns cover the nodes of the majority. One of its machines lost about two cores to its host. Every quorum of its shards needed it during the
split, so their requests timed out after 5 s or were refused. Most queries timed out after the heal.
In a sample of 20 nodes, threads took up to 389 ms to reach a safepoint, the longest on that machine.

## Other operations

One client sent one request at a time to three nodes of 2 workers on 8 cores, at `dc120f2`. Documents had about 1.5 KB of Zipfian
words. Values are medians.

| Operation | 50,000 documents | 500,000 documents |
|---|--:|--:|
| `_bulk_docs` of 100, indexed | 6.2 ms | 5.9 ms |
| `_bulk_docs` of 1,000, before the index | 23 ms | 35 ms |
| Index build, until the first search answers | 0.5 s | 6.3 s |
| Search for a term of one document | 5.1 ms | 4.0 ms |
| Search for a term of all documents, 10 hits | 6.1 ms | 5.4 ms |
| `_all_docs`, 100 rows | 6.1 ms | 5.8 ms |
| `_all_docs`, all rows | 0.29 s | 2.2 s |
| `_changes`, 100 rows | 2.9 ms | 2.3 ms |
| `_changes`, all rows | 0.37 s | 3.9 s |
| `PUT` of 100 KB; of 1 MB | 4.3; 12.9 ms | 4.0; 12.4 ms |
| `GET` of 100 KB; of 1 MB | 1.7; 3.8 ms | 1.2; 2.8 ms |

`_find`, erasure, storage and
indexes have their own figures, and testing has the heal and the reseed.

## Targets

| Target | Measured | Met |
|---|---|---|
| At most 75 µs per request at 5M documents | 93 µs | No |
| 10 x MongoDB per core | 8.2 x | No |
| 50 x CouchDB per core | 68 x | Side by side |
| At 70% of capacity: read p99 of 5 ms, write and purge p99 of 20 ms | 26, 219 and 221 ms | No |
| No garbage collection pause over 10 ms | 2.5 ms on one machine; up to 389 ms to reach a safepoint on the 60 | On an idle machine |
| A node killed or paused: no failure through the others | None, at 20,000 requests/s on 3 machines | Yes |
| The same: read p99 of 50 ms in every second | Worst second 99 ms after a kill, 92 ms at a pause, 180 ms at the resume; see testing | No |
| Read p99 of 50 ms in every second of a heal | See testing | No |
| 30,000 purges/s beside the workload, with a read p99 of 50 ms | 19 ms at half of the capacity; worst second 68 ms | Over 15 s, not in every second |
| 100 B of memory per copy; disk at most 2 x live | 88 B in release 0.1.0; the log is 1.3 x after the load of 150 B bodies, and 1.9 to 2.05 x under updates | Disk at the limit |
| Serving within 15 s after `kill -9` | 59 of 60 nodes | Except on the machine that lacked its cores |
| Data 4 x larger than memory | 0.93 disk reads for each read; hot read p99 rises from 0.9 to 2.0 ms beside 10,300 cold reads/s | Yes, in one run on 8 cores |
| A 30-minute run levels off | 8 cores, 1.0M to 1.6M documents: 44,600 to 54,600 requests/s in each 3 minutes; memory levels off at 7.2 GB with the generator; log and indexes are 2.0 to 2.1 x live | Yes |
| 163,000 requests/s on 60 nodes with a read p99 of 50 ms | The rate, at 59 ms while healthy; see above | No |
| 5 x that traffic; 70% of linear scaling from 12 nodes | 1.1 x; 43% | No |

## What breaks first at 600 nodes and 4 billion documents

This is an estimate. With 1,280 shards, each node would hold as many copies as it does at 60 nodes.

1. **Queries.** Each one visits every shard, so its cost grows tenfold, and so does the number of queries: their share of a node's work
   grows tenfold. They need a partition key, or an index that is sharded by term.
2. **Packets.** A worker has 599 peers, so nearly every message travels alone, and idle pings grow with the square of the nodes.
   Clients that send each request to a copy of its shard would leave only the few peers that share shards.
3. **Purged ids.** Each keeps 32 B of disk and 1.9 B of heap on three nodes for ever. At 30,000 purges/s that is 0.4 GB and 24 MB per
   node and day, the same as at 3,000 purges/s on 60 nodes. A reseed transfers all of them.
4. **Metadata.** Every change sends the whole state to every node, in a message of at most 8 MiB.
