# Measurements of single parts

Runs from releases 0.1.0 and 0.2.0 and from the development of 0.3.0, with their methods. They describe the code of their time.
[Performance](../docs/performance.md) has the current figures.

## Storage

One store with 32 shards on an AMD EPYC virtual machine with ext4, shared with other load, so the ranges
are wide. CPU is that of the whole process, including garbage collection, compilation and background work.
Rows with * are from an 8-core virtual machine with slower memory.

| Measure | Arguments | Result |
|---|---|---|
| Insert of 1.5 KB | `1000000 1500 insert` | 8.6 to 16 us; 100,000 to 258,000 per s |
| Insert of 20 B | `20000000 20 insert` | 2.2 us; 548,000 per s |
| Cached read, uniform keys* | `1000000 1500 insert load load` | 2.8 to 5.2 us |
| Read with data 4 times the page cache* | `1200000 1500 sample`, in a memory cgroup | 95 us; 24,000 per s; 5.5 KB from disk |
| Read and update, Zipfian keys, with compaction, at 21,000 per s | `-Drate=30000`, `300000 1500 insert update update update` | 14 to 35 us; disk 1.88 to 1.94 x live |
| The same, unthrottled | without `-Drate` | 12 to 30 us; 47,000 to 84,000 per s; disk 1.97 to 2.05 x live |
| Purge, until body and id are zeroed | `1000000 1500 insert purge` | 40 to 44 us |
| Longest time from a purge to its synced erasure, at 500 per s, 8,000 per s and unthrottled | `insert`, then `purge` with `-Drate` | 5.8 s, 1.7 s and 3.6 s |
| Heap for each key | `20000000 20 insert heap` | 64 B, and 13 B for each retained purge record |
| Heap and disk for each purged key | `5000000 20 churn compact heap` | 5.4 B, including the process's base; 34 B |
| Load of an absent key, and of a purged one, beside 5M purged keys | `5000000 20 churn miss sample` | 0.25 to 0.5 us; 8 to 9 us |
| Start after a kill, 20M keys, files cached | a second run on the same directory | 3.8 s; 6.0 s without the snapshot |
| The same with 20M retained purge records | `20000000 20 retain`, then a second run | 10 s |

```sh
bin/mvn -q -pl server package -DskipTests
java -Xms4g -Xmx4g -XX:+AlwaysPreTouch --enable-native-access=ALL-UNNAMED \
  -cp server/target/purgedb-server.jar:server/target/test-classes \
  io.purgedb.storage.segment.StoreBenchmark /tmp/store 1000000 1500 insert load load purge
```

### Data larger than memory

Three nodes of 2 workers on the 8-core machine held 3M documents of 1.5 KB, 16 GB in all, in one memory cgroup of
3.7 GiB that included their heaps. `purgedb bench --phase load --no-queries` loaded them. Closed-loop clients on the
same cores then read uniform keys, while one client read 1,000 hot documents. A read consults two copies, and only one of
them reads the body. These are single runs, and the host may cache the virtual disk.

| Uniform reads per s | Disk reads for each | Their p99 | Hot reads, p50 and p99 |
|---|---|---|---|
| 0 | | | 0.3 and 0.9 ms |
| 10,300 | 0.93; 5.2 KB | 2.1 ms | 1.3 and 2.0 ms |
| 34,800 | 0.93; 5.3 KB | 15 ms | 3.5 and 12 ms |

The main workload without queries, at 15,000 requests/s, had a p99 of 9 ms for reads and 12 ms for updates.

## Indexes

Under the main workload (3 nodes with one worker each, 1M documents, 200 s) indexes and queries take
14.8% of the server's CPU: 10.6% for indexing, flushes, merges and erasure passes, and 4.2% for
searches and the change feed. That run let the other copies defer for 60 s; with 10 s they index more
revisions, which was not measured. Merges and searches cost more in a larger database. After a load of 3M
documents at full speed, the first search answered in 1.6 s.

The table is one run of the command below with release 0.1.0, on an 8-core virtual machine: one worker with 32 copies
and 1M documents of 1.5 KB (155 Zipfian words from 100,000). CPU is that of the whole process, with
compilation and garbage collection.

| Operation | Cost |
|---|---|
| Building both indexes, with loading, flushes and merges | 36 us per document; 20 s |
| An update while queries keep the index current | 17 us more than without indexes |
| Query for a term of one document, or for a word of rank 50,000 to 100,000 | 3 to 4 us per shard |
| Query for a word of rank 1,000 to 2,000, or 0 to 10, with exact count | 5 and 10 us per shard |
| 10 ids from a random start, with offset | 54 us per shard |
| Opening and replay after a kill | 1.2 s |
| Erasure pass | 6.4 us per document |
| Disk after an erasure pass, text index and id index | 202 B and 26 B per document |
| Heap, both indexes | 55 B per document at this size, including the buffers |

```sh
bin/mvn -q -pl server package -DskipTests
java --enable-native-access=ALL-UNNAMED -XX:+UseZGC -Xms2g -Xmx2g \
  -cp server/target/purgedb-server.jar:server/target/test-classes \
  io.purgedb.index.IndexBenchmark "$(mktemp -d)" 1000000 insert update build update query scan compact status
```

A second run on the same directory with the phase `attach` measures opening.

## Selector queries

Three nodes with two workers each, `q=128`, and documents of 1.5 KB from
`bin/purgedb bench --phase load --no-queries --documents N`. They shared a KVM guest with 32 AMD
EPYC vCPUs and a load average of 13 to 16. One client sent one request at a time, with no concurrent
writes. Short requests show the median of 200 to 2,000; the full scan and the build are one run each.

| Request | 100,000 documents | 1,000,000 documents |
|---|---|---|
| One document by an indexed field | 2.5 ms (p99 4.2) | 4.8 ms (p99 6.8) |
| Equality on the first field, sorted by the second | 1.5 ms for 12 documents | 7.4 ms for 25 documents |
| Full scan | 1.0 s | 5.9 s |
| From `POST _index` to the first answer from that index | 0.6 s | 4.5 s |
| `GET _index` | 2.1 ms | 3.6 ms |
| `_explain` | 0.5 ms | 0.3 ms |
| Search for a word of every document: 25 hits after a bookmark | 2.6 ms | 2.8 ms |
| Its first 25 hits with `include_docs` | 3.3 ms | 2.8 ms |
| `_nouveau_info` | 1.5 ms | 0.9 ms |

## Client replication

`COUCHDB_COMMAND=… bin/conformance benchmark` measures medians over 50,000 documents of 1.5 KB at
`q=8`. These are from one run on a shared 32-core machine at a load average near 50. PurgeDB ran 3 nodes, and
CouchDB 3.3.1 one node with its default of 2 shards and 2 scheduler threads, so its column is
only a rough reference.

| Request | PurgeDB (ms) | CouchDB (ms) |
|---|---|---|
| GET | 2 | 6 |
| `open_revs` | 3 | 6 |
| `_local` GET | 2 | 4 |
| `_local` PUT | 8 | 9 |
| `_local_docs`, 1000 rows | 30 | 17 |
| `_design_docs`, 10 rows | 9 | 8 |
| `_revs_diff`, 100 ids | 13 | 38 |
| `_bulk_get`, 100 ids | 13 | 50 |
| `_changes`, 100 doc_ids | 11 | 67 |
| `_revs_diff`, 10000 ids | 176 | 2,097 |
| `_bulk_get`, 10000 ids | 267 | 3,639 |
| `_changes`, 10000 doc_ids | 138 | 2,515 |
| `_changes`, all rows | 397 | 3,153 |
| `_changes`, selector, 10 rows | 77 | 2,896 |
| `_changes`, selector, all documents | 210 | 9,715 |
| GET beside 1 idle feed | 2 |  |
| A write reaches 1 idle feed | 77 |  |
| GET beside 5000 idle feeds | 1 |  |
| A write reaches 5000 idle feeds | 1,470 |  |

## Backup and restore

Documents of 950 bytes, `q=128`, no text index, and three nodes with two workers each on one shared
32-core machine at a load average of about 33. A tenth of the documents was purged before the registry
export and the restore. Times are single runs and include the start of the command.

| Documents | Backup size | `backup` | `export-registry` | `restore --replace` | `export` | `import` |
|---|---|---|---|---|---|---|
| 50,000 | 49 MB | 1.9 s | 1.6 s | 3.4 s | 2.2 s | 4.7 s |
| 500,000 | 494 MB | 4.9 s | 1.5 s | 4.9 s | 6.3 s | 14.7 s |

The commands stream: a 64 MB heap suffices for the larger database. They are not rate-limited.
`BackupFile` documents the file format.

## TLS and authentication

Server CPU per request of the [main workload](../docs/reference/benchmark.md), on three-node clusters with one worker per node and 30,000
documents that ran side by side. The 32-core AMD EPYC guest was overloaded by other work, so compare the ratios only.
Connections were kept alive.

| TLS | CPU in four runs, us | Added |
|---|---|---|
| None | 230, 233, 246, 210 | |
| `http_tls` | 256, 248, 277, 219 | 4 to 13% |
| `http_tls` and `cluster_tls` | 273, 268, 264, 232 | 7 to 19% |

```sh
PURGEDB_CA_FILE=ca.pem bin/purgedb bench $URLS --data-dir $DIR --documents 30000 --connections 192 --rate 8000 --duration 20
```

Authenticating a request takes about 0.05 us for the administrator, 0.1 us for a user and 0.7 us for a cookie. One
password hash takes 160 ms.

Recording the metrics of a request takes 0.1 to 0.2 us
and allocates nothing.

## Verify

Checking 1,815,564 records took 12.0 s on 3 nodes on one busy 32-core machine, with cached documents of
1.5 KB and a text index: 50,000 records per second and node, at 24 to 37 us of CPU each. At that rate a
node with 20 million records takes 7 minutes.

## Changes of the nodes

`bin/scenario topology`. These are single runs at the default 20,000 requests/s on an AMD EPYC guest, which held up to six nodes of 2 workers and the generator, with 1M documents.
No answer was wrong and no request failed. The scenario passes on 32 idle vCPUs. **On 14 shared vCPUs it misses the 50 ms limit**, mostly while the
three new JVMs compile and the nodes wait for cores.

| Phase | 32 vCPUs: duration | Read p99, median and worst second | 14 vCPUs: duration | Read p99, median and worst second | Seconds over 50 ms |
|---|--:|--:|--:|--:|--:|
| Before the first change | | 5, 6 ms | | 7, 9 ms | 0 |
| Growth to 6 nodes | 28 s | 8, 34 ms | 50 s | 41, 195 ms | 15 |
| Rolling restart | 38 s | 7, 16 ms | 40 s | 16, 86 ms | 2 |
| Replacement of a dead node | 22 s | 6, 13 ms | 22 s | 13, 25 ms | 0 |
| Shrinking to 3 nodes | 23 s | 15, 22 ms | 27 s | 15, 87 ms | 3 |

## Fault tests

On a KVM guest with AMD EPYC vCPUs and ext4, with 2 workers per node. Two runs at a time shared 8 vCPUs, and
other processes shared the disk, so the rates and times are far from those of an idle machine.

| Command | Result |
|---|---|
| `faults --rounds 2 --seed 321` | 30 faults, 108,890 requests on 824 documents, no violation; 7 minutes. No file held any of 12,783 purged bodies |
| `faults --rounds 2 --seed 322 --moves --rewrites` | 30 faults and 10 changes of the nodes, 203,647 requests, no violation; 10 minutes |
| `faults --rounds 2 --seed 323 --moves` | 30 faults and 10 changes of the nodes, 187,182 requests, no violation; 9 minutes |
| `faults --rounds 2 --seed 313 --nodes 5 --rewrites`, at `a464b0b` | 30 faults, 128,716 requests, no violation |
| `long-split`, at `dd44dbc` on 8 idle cores | 20,000,000 purges at 40,200/s. A node's purge log peaked at 550 MB, when the default policy expired the cut-off node, and fell to 12 to 22 MB under the same load |
| | Registry: 25 live bytes per purge, and 59 bytes of data directory. Reseed: 319 s |
| `index-crashes --kills 25`, seeds 10 to 17, each on its own 4 cores | 200 kills, 4,127,400 purges (1,756 to 3,001/s, outages included), 550 compaction requests and 33,848 searches, with no purged hit |
| `hot-document` | 160,000 updates during the split; no ancestor returned |

On three virtual machines with 8 cores and 4 workers each, `record --races 20` ran beside the main workload at 5,000
requests/s on 100,000 documents. The workload had no wrong answer, and `verify` found no difference. A power loss dropped
the unsynced writes; that of several nodes hit them about a second apart. `record` searches no files and fences no node.

| Faults | Requests | Violations |
|---|--:|--:|
| Power loss of one node and of all three, two-way and one-way partitions, a pause, an old disk and an empty disk | 162,154 | 0 |
| Power loss of one node, of all three, and of the only quorum; pauses, an old disk and an empty disk, at `a464b0b` | 222,079 | 0 |

To show that a whole run can fail, `faults --rounds 1` was run on patched servers. Without the barrier
it reports 1,471 violations, and with recovery from one peer 809; see the [journal](fault-tests.md).

### Latency through faults

These are single runs on 14 vCPUs of a shared AMD EPYC guest, which held three nodes of 2 workers, the generator and any proxies, with
1M documents. Capacity was 72,000 to 75,000 requests/s. The host took up to 1.8 cores in a second. No answer was wrong.
**`heal` and `failover` miss the 50 ms limit.** At 70% of capacity, the workers of the two remaining nodes are 83 to 97% busy;
[the journal](latency.md) has the causes. Latencies are the read p99 of the worst node, in the median and the worst second.

| `heal`, 5-minute split | Split, majority | Catch-up | Its seconds over 50 ms | Time to converge |
|---|--:|--:|--:|--:|
| Default: 52,594 requests/s, stopped 60 s after the heal | 41, 399 ms | 41, 279 ms | 11 of 33 | Not recorded; latency was normal after 34 s |
| `--rate 50607 --no-limiter` | 48, 420 ms | 56, 293 ms | 19 of 30 | 32.5 s |
| `--rate 36148`, half of the capacity | 11, 40 ms | 24, 125 ms | 3 of 40 | 39.6 s |

One more default run, at `f480ffe` with all 32 vCPUs and still 2 workers per node, was much worse. At 43,297 requests/s the majority had 23 and 979 ms, and the catch-up
1,458 and 4,489 ms, with 112 of 130 seconds over the limit. It converged in 132 s.

`failover --healthy-seconds 30 --fault-seconds 15` ran at 50,618 requests/s. No request failed through the other nodes.

| Phase | Through the other nodes | Seconds over 50 ms |
|---|--:|--:|
| Healthy | 13, 32 ms | 0 of 30 |
| Paused | 19, 92 ms | 3 of 15 |
| Resumed | 19, 180 ms | 3 of 15 |
| Killed | 41, 99 ms | 6 of 15 |
| Restarted | 24, 45 ms | 0 of 24 |

Over its healthy 30 s, p99 was 15 ms for reads, 27 ms for updates and 25 ms for purges. With `bin/purgedb bench --connections 15000`
on 500,000 documents, 56,600 requests/s succeeded and 21,800/s were [shed](../docs/guide/operations.md#overload), with a read p99 of 227 ms.

## Simulator

Seeds 5,000,000 to 5,239,999 all passed at commit f480ffe, and simulated 1,497 hours. They ran as `bin/simulate --first-seed N
--seeds 6000`, which takes about 150 s on 4 cores. Defects have shown in as few as one of 100,000 seeds, so repeat a run of this size
after a change to the protocol.

| Event | Count | Fault | Count |
|---|--:|---|--:|
| Saved writes | 13,351,741 | Partitions | 734,184 |
| Saved purges | 2,742,790 | Pauses | 231,823 |
| Reads and queries | 17,115,806 | Process crashes | 288,670 |
| Reads of a stemmed document | 2,763,462 | Power losses | 1,110,703 |
| Peer expiries | 1,290,425 | Old disks | 64,804 |
| Index expiries | 1,289,344 | Empty disks | 118,936 |
| Reseeds | 1,272,255 | Bit flips | 111,119 |
| Recoveries | 1,216,080 | Full disks | 230,781 |
| Purge log truncations | 2,899,955 | I/O errors | 226,018 |
| Segment compactions | 4,879,558 | Clock jumps | 233,378 |
| Registry flushes | 558,753 | Stale metadata | 436,185 |
| Moves | 169,732 | Lost nodes | 28,231 |

The first failing seed of `bin/simulate --mutations --seeds 3000` in release 0.1.0. With "none", only the scripted test guarded the rule.

| Removed rule | Random seed |
| --- | --: |
| Pull before push | none |
| Ancestor covers | 13 |
| Registry check | 32 |
| Commit before checkpoint | 199 |
| Compaction bound | 1 |
| Barrier | 1 |
| Sync from both peers | 3 |
| Fsync before acknowledgement | 1 |
| Incarnations in votes | 854 |
| Handover of a move | none |
| Placement generation | none |
| Stem version | 12 |
| Assumed covers of a forwarded edit | 367 |
| 503 for an unresolved watermark | none |
| Declining a query that found damage | none |
| Waiting for the second peer after an expiry | none |
| Erasure | 1 |

## The load generator

Against an in-memory stub on loopback (32-core AMD EPYC KVM guest, 8 threads, 512 connections, no
queries), it sends 428,000 requests/s with 19 us of CPU per request.

## Many databases

Three nodes of one worker on a shared 32-core machine created 3,000 empty databases with `q=1`, eight at a time, in one run. Each thousand took 15, 23 and 28 s.
The metadata then had 180 KB, and an idle node used about 5% of a core. They had no indexes and no load.
