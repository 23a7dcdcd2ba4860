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
