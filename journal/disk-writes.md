# Device writes: zeros, the disk queue and the commit rate

**Problem.** In 0.2.0, zeros were about half of the device's traffic, and background writers shared the disk without an arbiter.

## Log segments

A segment was zeroed before its first use, and again after each compaction.

For the first use: commits of 24 KiB on ext4, two runs, on a busy machine. CPU is for each commit, in microseconds.

| Preparation | Its CPU | Commit CPU | Commit p50 us |
|---|---|---|---|
| Zeros (kept) | 11-12 | 68-77 | 158-161 |
| `fallocate` | 0 | 135-138 | 344-367 |
| Sparse file | 0 | 125-136 | 319-327 |
| Zeros, direct commits | 9-10 | 46-71 | 130-191 |
| `fallocate`, direct commits | 0 | 87-143 | 207-352 |

The device refused `FALLOC_FL_WRITE_ZEROES`. Direct commits would send the first read of each document to the disk. So a growing log
still writes each byte twice.

A later attempt used `fallocate` while the mean commit exceeded 128 KiB. Even a bulk load averaged 80 KiB, so it saved a tenth of the zeros, and loads were slower in three of three noisy pairs
(17 to 25 s against 13 to 20 s). It was reverted. A log in steady state writes almost no such zeros.

For reuse:

| Option | Outcome |
|---|---|
| A key for each file, destroyed instead | Every read would decrypt. Not built |
| Reuse at once, and zero what commits have not reached in a few seconds | At 2 MB/s for each worker, nearly all of a segment would be zeroed. Not built |
| Keep retired records reachable at their former positions | Chosen |

Files are reused in log order and chains lead backward, so one position separates overwritten from erasable records. The design
needs four rules:

- The record at that position has lost its header and may keep a part of its payload. The eraser zeroes up to the next header.
  Without that, five of six seeds of `SegmentReuseTest` failed.
- The eraser and a commit must not write the same bytes; `OverwriteFence` orders them.
- Replay skips former records by their former checksum. Otherwise each would pass as a new one with probability 2^-32, about
  once in 100 restarts of 240 workers.
- Deleting a file first wipes everything before it, because links through it would be lost.

The cost: a start zeroes the retired range, up to about seven segments for each worker.

## Index files

A new segment is written over the largest replaced file with at most 1.5 times its documents, and only the rest is zeroed. An
erasure pass zeroes all spare files. They may double the disk use of an index.

## Result

One node of one worker on a loop device, 60,000 documents, 14,000 requests/s for 100 s, with compaction running. Single runs on a
machine whose load was about twice its cores, so only the bytes are meaningful. The first step includes the release's other changes.

| Build | Device MB/s | Update p99 ms |
|---|---|---|
| 0.2.0 | 30.3 | 102 |
| Log segments reused | 19.9 | 141 |
| Index files too | 17.4 | 164 |

Of the last step, 0.8 MB/s is a difference in commits. What remains is about 3.2 times the document bytes: 13.3 MB/s of commits, over half
of them compaction's copies, framing and padding, and 2.7 MB/s mostly of the eraser. Compaction in log order copies cold documents in every cycle.

## The disk queue

A writer waits for `sync_file_range` after each 512 KiB, under one of two permits of the node. That needs no cache flush, and
replaces the periodic syncs of segment zeroing, snapshots, index segments and file erasure. Its effect on latency was not measured by itself.

`CompactionPacer` is gone. These limits remain:

| Limit | Reason |
|---|---|
| Compaction's scan rate and unsynced steps, both by pressure | Its copies travel in commits, which the queue never delays. A separate log would break the order that replay and erasure rely on. Catch-up shares commits for the same reason |
| The eraser's spreading of a round | Its random writes cost operations, which the queue's byte counts underestimate |
| The rate of registry rewrites | It also bounds their CPU on offload threads |
| 32 cold reads for each worker | Leaves offload threads for commits |

An eraser round waits at most three periods again. Four had needed a looser test of the erasure delay.

## The commit rate

On 60 nodes, 1,400 commits per second took 16% of a node's CPU. One small batch counted as a lone client and disabled the interval,
which independent clients trigger often. Now four in a row are needed. Commits per second of one worker at 1,700 requests/s, single runs:

| Interval | One batch | Four batches | Update p50 ms |
|---|---|---|---|
| 2 ms | 320 | 304 | 2.8 |
| 5 ms | 206 | 170 | 4.7-4.9 |

A longer interval would cut the throughput of a few closed-loop clients, but on many nodes those leave each worker idle. So 5 ms is the
default from 12 nodes.
