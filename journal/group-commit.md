# One flush for all workers

**Problem.** Each worker synced its own log. At 8,000 requests/s a commit held 2.5 documents and cost 165 us, plus 30 us for waking an offload thread:
16% of the node's CPU. On this ext4 without a journal it is three device requests (data, inode, flush), and the thread sleeps for each.

In the closed loop, writes and purges below HTTP took 26% of a profile: evaluation and proposals 5.1, commits 5.2, hand-offs to threads 1.7, `put` 3.6,
anti-entropy 3.1, the eraser 2.7, loads 2.0, new segments 1.8 and compaction 0.8. The goal was to remove a third. **About an eighth went.**

## Options

A C program, interleaved runs of 300 commits on a busy machine; CPU of the calling thread in us:

| | 8 KiB | 64 KiB |
|---|--:|--:|
| `RWF_DSYNC`, one file (before) | 190 | 203 |
| The same with `O_DIRECT` | 183 | 220 |
| The same into a file from `fallocate` | 239 | 310 |
| Four files, write-backs started together, then four `fdatasync` | 569 | 557 |
| Four files, `sync_file_range` on each, then one `fdatasync` of a clean file | 252 | 277 |

The last was chosen, except that the sync is that of a file in the group. That costs an inode write, and needs no assumption that the sync of a clean file flushes.

Not built:

- **One log for the node** would save the data requests too. But replay, erasure and compaction all rely on one order for each worker.
- **A lazy third copy** saves at most a third of the commits. Its synced state would differ from the others' for longer, so more reads of hot
  documents would need the third copy, and a write could not use the faster two of three disks.

## Why it is durable

`sync_file_range` makes no metadata durable, so it suffices only for an overwrite of written blocks, and only with a later flush. In ext4's
`ext4_sync_file`, that flush goes to the whole block device. A file therefore joins a group only on ext4 without data journaling, after `FIEMAP` showed
no hole or unwritten extent and a sync followed. A segment restored by a tool that creates sparse files fails that test and syncs by itself. XFS is excluded,
because a reflink copy can share a file's extents at any time. Online defragmentation replaces extents after the test, so the manual excludes it.

On loop devices, five files shared each of 200 flushes and a sparse one had its own. A copy of the image, taken without an unmount, held every commit,
with and without a journal; with `data=journal` no flush was shared. That does not model a volatile device cache. The simulator runs `CommitPacer`, but
syncs each file by itself.

## Pacing

Groups need simultaneous commits, so these start at multiples of the interval on the node's clock, and the flush waits a quarter of it. A lone client
still commits at once. Release 0.2.0 committed less often under saturation, by accident, because its commits queued behind all other work.
`CommitPacer` does that on purpose, from the measured queue delay.

## Result

Three nodes of 4 workers on an otherwise idle 32-vCPU guest, 500,000 documents, `b478631` against `3e71cdb`, alternately. The steps lasted 3 to 8 s.
The host withheld CPU in the first run after the change, and in both third runs. `3e71cdb` includes the first two changes of the next table.

| Step | Measure | Before | After |
|---|---|--:|--:|
| Closed loop | Requests/s, thousands | 145; 155; 123 | 132; 153; 126 |
| | CPU per request, us | 98.2; 90.5; 107.2 | 98.9; 88.9; 105.5 |
| | Of that, commit and offload threads | 9.6; 8.0; 9.9 | 6.8; 5.5; 5.6 |
| | Flushes/s | 3,116; 3,565; 1,658 | 1,401; 1,857; 1,239 |
| 70% of it | CPU per request, us | 114.5; 106.8; 122.1 | 115.5; 101.0; 113.3 |
| | Update p99, ms | 93; 200; 72 | 44; 78; 28 |
| | Purge p99, ms | 494; 206; 61 | 59; 234; 55 |
| | Device MB/s | 337; 373; 328 | 338; 323; 246 |
| 7% of it | CPU per request, us | 393; 349; 439 | 387; 336; 405 |
| | Flushes/s | 4,548; 4,665; 4,317 | 1,563; 1,570; 1,601 |
| | Update p50, ms | 4.3; 4.2; 3.9 | 4.7; 4.5; 4.7 |
| 16 connections | Requests/s | 9,022; 9,403; 9,308 | 8,668; 8,979; 7,714 |

The price is about 0.5 ms on each write, and so 4% of the throughput of a few clients (17% in the third run). Sixty nodes were not measured.

Shares of a profile, from single runs on a busy machine:

| Change | Part | Before | After |
|---|---|--:|--:|
| One flush for the files of an eraser step | Eraser, at 6,000 requests/s; closed loop | 1.4; 2.7 | 0.8; 2.3 |
| One sync waiter for a change's bookkeeping, one class switch for consecutive waiters | Commits on the loop | 1.3 | 0.7 |
| Shared flush and pacing | Commit I/O and hand-offs, at 6,000 requests/s on 4 workers; closed loop on 2 | 15.1; 5.6 | 9.1; 3.4 |
| Reuse of segments down to an eighth of the current size, instead of half | Zeros and deletion, in the first pass of compaction | 2.1 | 0.4 |

## Found on the way

- The zeros of a new segment often inherited the class of a commit's steps, and so bypassed the disk queue: a third of their bytes.
- `sync_file_range` without waiting submits requests that the block layer throttles before those of a sync. All background write-backs now start
  the same way, so that they cannot overtake commits. This was reasoned, not observed.
- **A slow disk's backlog had no bound.** Proposals were refused at 32 MiB, but anti-entropy then fetched the same documents. In `DiskBandwidthTest`,
  2,853 of 3,000 writes were unsynced at once; now 264. The other nodes' latency was 12 ms in both cases.

## Backpressure from the eraser

Nothing slowed purges when the eraser fell behind, so each round was longer than the last. Now a copy refuses to admit a purge while a round exceeds
its paced duration by 1 s. During the next round it also refuses while its unerased purges would take over 3 s at the measured rate. The coordinator tries the
other copies, and retries as for a slow disk's backlog. Proposals, merges and anti-entropy are not checked, so every copy applies a purge that has started.
A round does not include its waits for compaction, and the state is not stored.

`ErasureBackpressureTest` offers 10 purges/s of 16 KB bodies for 60 s. The longest time from a purge record to the eraser's checkpoint, in seconds, from one seed:

| Purged bytes/s, as a multiple of each disk's bandwidth | 0.5 | 0.8 | 1.5 | 2 | 4 |
|---|--:|--:|--:|--:|--:|
| No backpressure | 4.4 | 7.1 | 48 | 86 | 109 |
| Refusal from an overrun of 2 s until a round ends on time | 4.4 | 7.1 | 22 | 29 | 58 |
| A limit on the purges that await a round | 4.4 | 5.4 | 19 | 19 | 25 |
| The limit includes the running round (chosen) | 4.4 | 5.4 | 8.2 | 11.2 | 24 |

No purge failed at 0.5 and 0.8. The 10 s are still missed at twice the bandwidth and above, where the first slow round starts before any rate is known.
The fastest copy sets the rate, so one or two slower disks can still fall behind without bound. Records beyond the first 32 of a chain are not counted.

Three nodes of 2 workers and the generator, on 10 cores, purged 3,003/s of 3,000 offered and 9,640/s of 12,000, for 8 and 10 s. No request failed, and the
p99 of purge batches was 73 and 328 ms. There was no run without backpressure for comparison.

## Still missed

- **Work on the loop**, about 15% of the profile, is cache misses and copies in parts of at most 0.8. Skipping the old body in a peer's load would save
  about 1, but also the check of its checksum.
- **Write and purge p99 of 20 ms.** In a run with an update p99 of 289 ms, a commit took 2.7 ms on average, and each task of the write class queued
  for 15 ms. Registry lookups were not among the profile's large items. The workload sends 80% of its purges in bursts, so their p99 describes the bursts, and each has two phases.
- **Device writes of 2.5 times the document bytes.** They are about 3 times at 70% above. A growing log writes zeros once for each byte, and
  compaction in log order copied 1.5 bytes for each new one in its first pass. Both need a log that can drop any segment.
- Compaction and catch-up still travel in commits, and compaction keeps its scan rate; see [disk-writes.md](disk-writes.md).
- **30,000 purges/s.** Three nodes of 2 workers and the generator, on 10 cores of a busy machine, purged 11,900/s with about 8,000 offered and a backlog, and 6,400/s
  with 30,000 offered. In the second step the eraser wrote 62 MB/s on each node and occupied most of both write-back permits.
  Almost half of the eraser's 9.5%
  was four tasks sorting the same list, which is now sorted once (not measured again).

## Is it the cause of the slow runs on 5M documents?

Two of three closed loops on 5M documents were slower than 0.2.0, with few flushes (`measurements-0.3.0.md`). One cluster with 3M documents then switched each
mechanism every 3 s for 144 s, on a slow host. In the median second it served 99,800 requests/s with the shared flush and 95,100 without, and 99,000 with the
growing interval and 96,300 without. So neither costs throughput there, and the cause of those runs is still unknown.

## Doubling at a high rate

On an idle machine at 70% load, a fixed interval of 4 ms instead of 2 saved 9 to 13 us of about 155 for each request, and added 1.5 ms to the median update.
A few clients that each wait for their write would lose throughput, so the pacer must tell the two cases apart.
Single runs of three nodes with 2 workers on 8 cores; requests/s and commits/s:

| The interval doubles | 16 connections | 64 connections |
|---|---|---|
| Never | 5,699; 1,873 | 13,461; 1,929 |
| While records arrive during 60% of the commits | 4,063; 1,089 | 7,261; 799 |
| From 8 such records in each interval, not counting maintenance (chosen) | 5,334; 1,850 | 11,954; 1,647 |

**Wrong guess.** Arrivals during a commit do not show independent writers: they also occurred with 16 connections.
A log above the compression threshold doubles from one record, because its reads share the device. The CPU gain of the chosen rule was not measured by itself.
