# Latency on data larger than the page cache

**Problem.** With all files evicted five times a second, release 0.4.0 had a read p99 of 107 to 299 ms. The targets are 25 ms for reads, 50 for writes and 100 for searches, with a fifth of the data cached.

## The scenario

`bin/scenario cold` evicts random 2 MiB ranges of its own files twice a second, down to a fifth. A memory cgroup would be more realistic, but needs privileges.
So frequently used pages are evicted too, and the nodes never wait for reclaim. All three nodes share one disk.

Single runs at 16,300 requests/s on an idle machine with 32 cores and 4 workers for each node; p99 in ms:

| Build and data | Read | Write | Search | Device MB/s read, written | Echo |
|---|---|---|---|---|---|
| Before; 2M plain documents, uniform keys | 5.8 | 29 | 100 | 235, 161 | |
| With changes 1 and 2 and compression at compaction; the same data | 6.0 | 38 | 137 | 169, 143 | 1.1 |
| Also positions, and compression at the commit; 5M clinical documents, Zipfian keys | 18 | 252 | 422 | 157, 132 | 2.4 |

Steal time was at most 0.12%. In the last run the median second had a read p99 of 8 ms, and a write p99 of about 20. Stalls of 1 to 3 s set the tail, each within 5 s of a purge burst.
The heal converged in 3 s without a slow second, but three later seconds had 85 to 132 ms.

## Suspects

| Suspect | Finding |
|---|---|
| Event loops block on the disk | No. Samples of their kernel stacks showed under 0.1% of such waits |
| Readahead | It wasted up to a fifth of the read bytes. **Change 1** turns it off, except for adjacent reads. No gain in latency was measurable |
| Point reads queue behind the indexer's | Possible, since they shared one queue. **Change 2** gives each work class its own. No gain was measurable |
| Background writes saturate the device | Likely; see below |

A C program reproduced the device's load: 18,000 random reads/s, three committers, and the background writers of three nodes. Two runs on a busy machine, in ms:

| Background | MB/s | Read p50, p99 | Commit p50, p99 |
|---|---|---|---|
| None | | 0.1, 0.6-1.1 | 0.2-0.3, 2-3 |
| New files, two units of 512 KiB in flight for each node | 776-883 | 1.9-2.7, 7-91 | 4.5-4.7, 17-40 |
| One unit, idle half of the time | 440-509 | 0.2-0.3, 2-3 | 1.1-1.2, 4-6 |
| Random pages, as the eraser writes them | 66-142 | 0.1-0.3, 1-4 | 2.3-3.8, 9-16 |

By calculation, the erasers wrote about 90 MB/s after a burst, which is the device's limit for random pages.

- **Change 3.** While point reads need the device, background writes run as in the third row.
- **Change 4.** The eraser spreads a burst over up to 3 s instead of 1.5 s.

Neither was measured at full size. On 400,000 documents and 9 shared cores, write p99 was 103 ms before them and 1,352 ms after them, with 489 failed searches.
That pair shows nothing: other changes lay between the builds, the machine's load average rose from about 45 to 80, and the CPU per request and the commits' disk waits did not rise.

## One million documents

Three alternating pairs on an idle machine with 32 vCPUs, with `--documents 1000000 --workers 4 --warmup-seconds 15 --steady-seconds 30 --split-seconds 10 --heal-seconds 15`.
*Before* is `2b8d55d1`, with changes 1 to 4. *After* adds [selective compaction](selective-compaction.md), the [doubled commit interval](group-commit.md#doubling-at-a-high-rate) and changes outside storage.

| Run | Read, write and search p99, ms | Slow seconds of the heal | MB of a node | Device MB/s written | Echo p99, ms | Steal |
|---|---|---|--:|--:|--:|--:|
| Before | 13, 45, 98 | 14 of 15 | 2,706 | 68 | 6.8 | 16% |
| After | 11, 45, 317 | 0 | 2,197 | 72 | 3.1 | 14% |
| Before | 5.4, 13, 28 | 0 | 2,631 | 75 | 1.5 | 0.06% |
| After | 5.8, 15, 27 | 0 | 2,188 | 87 | 1.3 | 0.03% |
| Before | 5.0, 12, 23 | 0 | 2,624 | 73 | 1.4 | 0.05% |
| After | 5.7, 15, 27 | 0 | 2,194 | 77 | 1.4 | 0.05% |

Without steal time both builds meet the limits, and no stall follows a purge burst. The new build gains space, not latency.
**This does not show that changes 3 and 4 removed the stalls on 5M documents**, because 2M had none before them either.

Eight cores are too few to study the tail. They were overloaded at the full rate, and at half of it the nodes took five cores and read p99 was 94 to 131 ms.
About a fifth of a node's CPU then went to blocking reads and their hand-offs between threads. Asynchronous reads from the event loop were not built.

## Device bytes

The target of 5 for each client byte is missed: the clients wrote about 6 MB/s, so the runs above had 11 to 13 before and 12 to 15 after. The run on 5M documents had 21.
Temporary counters gave the sources in MB/s, for three nodes with 400,000 documents at 8,150 requests/s, or 3 MB/s from clients. Both runs precede the doubled interval.

| Source | Log order at 1.78 | Selective at 1.35 |
|---|--:|--:|
| Commits | 19.3 | 29.2 |
| Of those, calculated: new records; padding; copies | 8; 2.6; 9 | 8; 2.2; 19 |
| The eraser's whole pages | 5.7 | 5.4 |
| Zeros of segments | 0.7 | 2.0 |
| Header files and their erasure | | 1.2 |
| Indexes, in a period without a large merge | 0.8 | 1.6 |

The file system adds up to 4 KiB for the inode in each of about 1,400 syncs a second. New records and the eraser alone take 4.5 bytes for each client byte,
so 5 leaves no room for compaction, padding and indexes. Zeroing and preallocation, the first suspects, are small.
On large logs, snapshots and their erasure add up to about half of the log's bytes (calculated). A longer interval would lengthen restarts in proportion, and was not tried.
