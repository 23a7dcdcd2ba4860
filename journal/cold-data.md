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

## Device bytes

The target of 5 for each client byte is missed. On 300,000 cached documents the nodes requested 7.9, or 5.9 with compression. In the last run above, the device's counters showed about 21.
The padding of small commits, the eraser's whole pages, index merges and the backlog of the preceding updates are the likely difference; it was not broken down.

Compaction in log order copies every cold document in each cycle. Replacing a mostly obsolete segment in the middle of the log by a file of its headers would avoid that, and keep the eraser's links and the order of replay.
It needs a reuse of files in any order, and was not built.
