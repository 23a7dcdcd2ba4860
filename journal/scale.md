# Sixty nodes, and the targets that were missed

The figures are in `docs/performance.md`.

## Defects that only size showed

| Symptom | Cause | Fix |
|---|---|---|
| Queries answered 503 for minutes after a bulk load | Catch-up checked digests at the rate meant for fetching documents, so no barrier passed | A catch-up page holds 16 times more changes |
| Throughput collapsed at saturation | A saturated copy was silent for 40 ms, so coordinators bypassed it, which doubled the work of its replica set | The bypass waits 150 ms |
| Out of memory with a 7 GB heap | Any number of searches could read segments at one time | At most 8 do |

A bulk load still outruns the index, and searches wait or get 503 until it has caught up.

## Causes of the misses

- **109 µs against 75.** The index costs 17 to 23 µs per copy, not the roofline's 13, and storage 39 µs per request. A cache miss
  takes 170 to 400 ns on these machines. With 200,000 documents on 8 cores the same code measured 73 to 109 µs. See `index-speed.md`
  and `storage-speed.md` for the profiles.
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
- **Latency at 70% on one machine.** Not identified. It is not the servers' garbage collector. The runs were short and
  followed saturation, so background debt and the generator's warm-up are both candidates.
- **Purge bursts.** A purge costs 41 to 48 µs per copy in the store alone, so 30,000 a second take about 4 cores, of the 6 workers that
  the three machines had. The run was an overload, and was not repeated on larger machines.
- **Restart.** The six slow nodes were not profiled.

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
