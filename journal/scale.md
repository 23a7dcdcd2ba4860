# Sixty nodes, and the targets that were missed

The figures are in `docs/performance.md`.

## Defects that only size showed

| Symptom | Cause | Fix |
|---|---|---|
| Queries answered 503 for minutes after a bulk load | Catch-up checked digests at the rate meant for fetching documents, so no barrier passed | A catch-up page holds 16 times more changes |
| Throughput collapsed at saturation | A saturated copy was silent for 40 ms, so coordinators bypassed it, which doubled the work of its replica set | The bypass waits 150 ms |
| Out of memory with a 7 GB heap | Any number of searches could read segments at one time | At most 8 do |

In 0.1.0 a bulk load outran the index, and searches waited or got 503; `_bulk_docs` now waits for it.

## Causes of the misses

- **93 µs against 75, and 8.2 x MongoDB against 10.** See "One machine" below. In 0.1.0 the index cost 17 to 23 µs per copy, not the roofline's 13,
  and storage 39 µs per request. A cache miss takes 170 to 400 ns on these machines. See `index-speed.md` and `storage-speed.md` for their profiles.
- **Scaling.** With 60 nodes the workers were 30 to 60% busy and each JVM used about 1.1 cores, while the tunnel's packet
  processing took about 1.3. Messages to 59 peers rarely share a packet, so the limit is packets, not requests. It was not
  measured on an ordinary network. Fewer, larger packets would need a longer flush delay or fewer peers per node.
- **The first seconds of a heal** (450 to 700 ms). Code that has not run for 5 minutes hits uncommon traps: over 60 deoptimizations
  in one second, then the compiler at 26% of the CPU. Changing the trap limits cost about 15% of the throughput and did not remove the
  spike, nor did less inlining. Both were rejected. That diagnosis was wrong; see `latency.md`.
- **The rest of a heal.** The limiter brings the median second from 143 ms to 53 to 61, but the healthy cluster is already at 25 to 41
  at that load. One worker per node was worse (93 ms). On three separate machines the first 65 s were at 27 to 103 ms; then two of them lost
  0.7 cores to their hosts, and the overload reached 8 s. Nothing sheds load, so a cluster above its capacity queues. Chunk
  fetches, index builds and compaction are outside the catch-up budget.
- **Latency at 70% on one machine.** See "One machine" below. The first guesses, background debt and the generator's warm-up, do not explain it:
  it remains on a settled cluster after a warm-up.
- **Purge bursts.** A purge costs 41 to 48 µs per copy in the store alone, so 30,000 a second take about 4 cores. Three machines with 6 workers in all were
  overloaded by that (read p99 8 to 11 s). With 12 workers at half of their capacity, read p99 is 19 ms. At 70% it was 178 ms, in one run at `1a7c119`.
- **Restart.** Six nodes of 0.1.0 were slow, and were not profiled. In 0.2.0 only the machine that had lost half of its cores was.

## One machine

| Closed loop, 5M documents, median of 3 | Requests/s | CPU per request | Series |
|---|--:|--:|---|
| `e7aba46` | 75,606 | 177 µs | 1 |
| `913a5d6` | 115,364 | 109 µs | 1 |
| 0.1.0 | 97,908 | 116 µs | 2 |
| `13ea0b7` | 125,812 | 93 µs | 2 |

Only rows of one series alternated on one machine. Series 1 measured right after the load, and series 2 after another closed loop of 65 s.
In that earlier step of series 2, with 5 generator threads, both commits took the same CPU (101 and 100 µs), and their ranges of throughput overlap.
The step's position and its thread count were not separated. The gain of 20% therefore holds for the later step only.

**The disk was the limit, not the CPU.** Seconds of a closed loop ranged from 34,000 to 152,000 requests/s. In the slow ones the nodes used fewer cores, and only
writes were slow. Single runs at `b52aacf`, on 1M documents:

| Data directory | Requests/s | CPU per request | Update p99 | Read p99 at 70% |
|---|--:|--:|--:|--:|
| ext4 | 107,513 | 103 µs | 168 ms | 41 ms |
| tmpfs, as a control without durability | 167,077 | 76 µs | 28 ms | 20 ms |

On one node, 7.1 threads were blocked in `fdatasync` of a segment on average, 5.4 of them in the block layer's writeback throttle. Thread dumps had 258 samples
in the eraser's syncs and 71 in commits. `storage-speed.md` has the three changes that followed. A lock that allowed one eraser sync per node was
inconclusive, because the host took 1 to 5 cores during that trial, and was not kept.

Stalls remain at `13ea0b7`: each closed loop had a second of 39,000 to 82,000 requests/s, and update p99 at 70% is 219 ms. They were not sampled again.
At 70% that commit writes 560 to 580 MB/s, against 285 to 414 for 0.1.0 at a rate 22% lower. The writer of the difference was not identified.

**CPU.** One node's profile at `1a7c119`, on 5M documents:

| Part | Share |
|---|--:|
| HTTP, of which 16.4 points write responses to loopback sockets and wake the generator | 24% |
| Outside the project's code: epoll, socket reads, Netty, the JIT compiler (1.5) and the collector (1.4) | 20% |
| Storage: log, key table and segments | 16% |
| Index | 14% |
| Transport between nodes | 9% |
| Model, mostly encoding | 8% |
| Replication | 6% |

No Java method has more than 2.2% by itself. Cost per request rises as batches shrink: 93 µs at saturation, 117 µs at 70%.

**Read latency at 70%.** The median second has a read p99 of about 13 ms, and the median read takes 2.8 ms. The tmpfs control also had 10 ms or more in
every second, so the disk does not explain the miss of 5 ms. The nodes use 10 cores for 12 workers at that rate, and the workers run index work between reads; that is the likely cause.
With 2,048 connections the open loop reported a read p99 of about 1 s: stalled writes held every connection, so reads queued in the generator. It now uses 8,192.

**Settings**, from single runs:

| System | Trial | CPU per request |
|---|---|--:|
| PurgeDB, 1M documents | 4 workers, 2,048 connections: 132,000 requests/s, read p99 33 ms | 100 µs |
| | 4 workers, 4,096 connections: 156,000 requests/s, read p99 63 ms, so not used | 88 µs |
| | 6 workers, 2,048 connections: 156,000 requests/s, read p99 26 ms | 104 µs |
| MongoDB | 96, 256 and 1,024 connections | 688, 631 and 601 µs |
| | 256 connections, warm-up of 20 s instead of 4 | 750 µs |
| CouchDB, 50,000 documents | 3 schedulers; `q` of 2, 8 and 32 | 7,398, 8,680 and 8,587 µs |
| | 2 schedulers, `q=8` | 7,349 µs |
| CouchDB, 20,000 documents | `q=2`; 1, 2 and 3 schedulers | 4,539, 8,427 and 10,302 µs |
| | 1 scheduler, `q=8`; 2 schedulers, `q=1` | 8,243; 7,310 µs |

The ratio to CouchDB was 84 with `q=128` and 3 schedulers. It fell to 68 because CouchDB is now tuned better.

## Trade-offs

`write-routing.md` compares the two ways to admit a write, and `storage-speed.md` pread and mmap.
`request-path.md` compares per-write anti-entropy checks with batch digests.

## A retry storm on 60 nodes

At 163,000 requests/s, one machine lost 2.3 of its 4 cores to its host. While a zone was cut off, each quorum of its shards needed it. All 24,000 client
connections came to wait for those shards, and throughput fell to a few thousand a second. **It stayed there after the heal**, for the two minutes until the load was stopped.

One worker on each of the three nodes was at 100%. One of them held 84,000 edits and 126,000 read repairs, and half of its profile was
`ReadRepair.start`. Its iterations took seconds, so the copies were unresponsive to each other, every repair failed, and each failure scheduled the next.
Coordinators tripled the edits by bypassing. Load shedding did not act, because the coordinators' own loops were idle.

Three changes were made together: a budget of late retries for each shard, an `overloaded` error that ends the bypassing, and no repair messages while fewer than two copies
respond. With the same faults, and that machine still slow, throughput held and 0.4% of the requests failed. That is one run each.

What remains on 60 nodes:

- **Read p99 of 59 ms while healthy.** The server used about 1.0 core of a node and the tunnel 1.1 to 1.2, with workers 30 to 55% busy. The median read took about 20 ms for
  its two round trips. Spacing the flushes gained little (`transport.md`).
- **One slow machine delays every query**, because each visits every shard. After the heal, at 197,000 requests/s, most took over 5 s. Whether that machine or the
  overload was the cause was not separated. One query took 0.2 s once the load ended.
- **One node timed out reads during the split** that other nodes served. It was not investigated.
- The ceiling rose from 115,000 to 181,000 requests/s since 0.1.0, but on other machines, so the gain cannot be assigned to the code.
