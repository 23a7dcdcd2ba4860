# Storage: CPU per request

**Problem.** Under the main workload storage took 25 to 30% of the CPU. The goal was to halve it; it
fell by about a quarter. Figures are single runs on an 8-core virtual machine with ext4, where
repeats differ by up to 20%. Cluster runs have 3 nodes with 2 workers each, and saturate it.

| 150,000 documents, compaction running | Before | After |
|---|---|---|
| Requests per s; server CPU per request | 30,400; 177 us | 38,600; 146 us |
| Storage: share of the profile; CPU per request | 30.3%; 54 us | 27.0%; 39 us |
| Reading records (memory mapping) | 10.3 us | 5.0 us |
| Decoding (long arrays copied in bulk) | 5.6 us | 3.8 us |
| Key lookups (hash bits in slots, one partition for a small copy) | 3.4 us | 2.0 us |
| Compaction's scan (on the event loop, from the mapping) | 5.2 us | 2.5 us |
| `put` and change scans (interpolation search) | 7.9 us | 6.4 us |
| Commits and erasure | 15.6 us | 13.4 us |

Each row is a share times the total, so it includes the noise of the total. Only the rows for reading
and compaction fell as shares in every pair of runs. The key lookups tied in one of three pairs.

## pread against mmap

Both are built: `LogSegment` uses `preadv2` with `RWF_NOWAIT` if `FileSystem.openMapped` returns a plain
`open`, as it did before commit 80049fe.

| | preadv2 | mmap |
|---|---|---|
| Uniform cached load, 1M keys, whole process | 6.4 us | 2.8 us |
| Reading records, share of a cluster profile | 4.8% | 2.1 to 2.5% |
| Page not in memory | Fails, but starts the disk read on the caller's thread | Blocks the thread |

The mapping wins, with a guard: a read that is slow and had a major fault suspends it for 200 times
the wait. Loads then call `mincore` before `preadv2`, and offload a miss. A bitmap of resident pages
would keep hot pages mapped under memory pressure, and was not built. The first guard counted the
faults of start-up, and suspended the mapping for seconds with ample memory.

| 2 GB of data, 0.5 GB of page cache, uniform loads, 64 in one task | Loads per s | Read per load | Timer delay p99 |
|---|---|---|---|
| preadv2 | 17,200 | 4.9 KB | 5.6 ms |
| mmap, preadv2 while suspended | 18,300 | 5.7 KB | 4.8 ms |
| The same with `mincore` first | 24,000 | 5.5 KB | 3.4 ms |

## Failures

| Attempt | Outcome |
|---|---|
| A cache of 2,048 decoded documents | Storage 24.9% with it and 24.5% without. It also hid damage from reads. Removed |
| Commit interval 4 ms | About 1% of the CPU, for up to 2 ms on each write and each read behind one. Not adopted |
| Zero-filling in 16 or 32 KiB writes, for smaller folios | A purge cost 74 us against 72 us. Not adopted |
| Eraser rounds of 8,192 purges, each of 4 tasks with its own syncs | Fell behind in a burst, and then erased 17,000 per s on each node |

`O_DIRECT` was not built: it evicts the newest records, which are the ones that are read next.

## Purge bursts

The eraser now sorts up to 65,536 chains by position, reads headers from the mapping (14.5% of a
burst's profile before, 5.6% after), and syncs each file once. A node erases about 35,000 per s.

With 30,000 purges/s offered to 3 freshly started nodes on the 8 cores, the machine is overloaded: 31%
of it goes to JIT compilation, and requests queue for over 10 s. The eraser's backlog levels off at
about 300,000 on each node, which is about 10 s. The deadline therefore has no margin there, and the
latency target needs a run on more cores.

## Disk use

The thresholds of compaction ignored up to six ready segments. With them counted, disk use under
updates fell from 2.0 to 1.87 to 1.96 times the live data. At 90,000 updates/s on one worker, the first
pass over wholly live data still reaches 2.2 for some seconds; that would need backpressure.

**Open.** Commits are the largest cost, and it is fixed per commit: two thread wake-ups and three disk
requests, because this ext4 has no journal and `fdatasync` also writes the inode. Timer delays are below
2 ms at p99 under updates, but reach 15 to 50 ms once or more in a fresh process and 9 ms at p99
during unthrottled purges; the cause was not isolated.

# Second pass, after 0.1.0

The goal was again to halve storage's share. **It fell only from 27% to 25 or 26%.** What remains is
cache misses on cold keys and the fixed cost of disk requests, in about ten parts of 0.5 to 4% each.

Figures are shares of one node's profile on the 8-core machine. A *pair* is two clusters that ran at the
same time, with 300,000 documents, one worker for each node, and compaction in its steady state. Shares of
one build differ by up to 0.8 between runs, and the compiler's debug information moves misses to
neighboring frames. Runs one after the other were useless for totals: the host's cost for a first-touched
page changed them from 104 to 149 us.

| Change | Share before | Share after |
|---|---|---|
| Loads: one copy out of the mapping, a table instead of a search for the segment, no NIO views for long arrays | 6.1 to 6.3 | 5.1 to 6.2 |
| `put` skips the archive table if the archives are unchanged | 3.8 | 2.9 to 3.4 |
| Eraser rounds every 4 s, and 64 KiB folios | 2.3 | 1.5 to 2.1 |
| Compaction loads the key entries of a window in one loop (not isolated from its new pacing) | 2.6 to 2.8 | 2.1 |
| Total, two pairs against 0.1.0 | 27.1; 27.3 | 24.7; 26.4 |

The second pair's build still had the two table changes that are listed as failures below.

## Writing the data once

A C program wrote 21 KB commits into 16 MiB files, and then zeroed 1,600 bytes at random offsets of 32 files.
CPU in us, without kernel threads:

| Preparation of the file | Zeros, for each commit | Commit | Commit's latency | Erasure, 800 and 3,200 in a round |
|---|---|---|---|---|
| Zeros in 256 KiB writes after the 36-byte header (0.1.0) | 10 | 89 to 101 | 237 to 274 | 21 to 25; 13 to 16 |
| Aligned, 256 KiB | 9 | 99 | 277 | 29; 18 |
| Aligned, 64 KiB (adopted) | 10 | 85 | 227 | 16; 14 |
| Aligned, 16 KiB | 14 | 79 | 200 | 16; 12 |
| Aligned, 2 MiB | 14 | 70 | 166 | 45; 15 |
| Zeros with `O_DIRECT` | 1 | 138 | 289 | 14; 12 |
| `fallocate` | 0 | 328 | 855 | 10; 11 |
| Plain append | 0 | 350 | 910 | 12; 11 |

Writing once costs over three times as much, because each commit then changes the extent tree. Most of the
cost of zero-filling in a profile, up to 4%, is the host faulting in new page cache, which any growth pays.

## Writes that wait for the disk

With 12 workers on one disk, updates had a p99 of 170 ms, and most syncing threads slept in the block
layer's writeback throttle, most of them the eraser's. Three causes were removed:

- A commit's `fdatasync` also wrote the pages that the eraser had zeroed in the active segment, one
  throttled request each. Commits now use `RWF_DSYNC`. In the C program both cost the same.
- All workers ran their rounds at the same time, without pauses. A round is now a paced sweep at a random phase.
- A whole segment was zero-filled at once. It is now filled in steps.

The 8-core machine runs out of CPU before its disk stalls, so it could not show the gain. For the steps
alone, update p99 at 30,000 requests/s with 2.4M documents was 64 and 67 ms before, and 50 and 69 ms after.

## Disk use

An intermediate version reached 3.2 times the live bytes at 55,000 updates/s on one worker. Each step waited for
a timer, so there was one in each loop iteration; the threshold was checked once a second; and each 1 MiB
segment cost a whole round. With a token bucket, a check after commits and rounds over several small
segments, it stays at 1.88 to 1.94 at 21,000 updates/s, and at 1.97 to 2.05 unthrottled.

## Failures

| Attempt | Outcome |
|---|---|
| A write-through cache of 4,096 decoded documents | Loads fell by 0.5 to 1.5, and garbage collection rose as much. Totals were 2% and 9% worse in two pairs |
| Segments of 1/64 of the log, to leave compaction more room | The eraser syncs each file, and rose to 2.5 to 2.9 |
| `ChangeList` removals in prefetched batches of 64 (b88955b) | `remove` and `add` together: 1.2 before, 1.3 after |
| Prefetching for change scans and anti-entropy pages (9f0c07d) | Lookups and scans: 3.6 before, 4.1 after. Probably most pages hold too few keys |
| Commit interval 5 ms | Commits fell from 4.2 to 3.2, and the total tied. Not adopted |
| `sync_file_range` on all files before their syncs | Up to 20% of the eraser's cost in the C program, but a larger burst. Not adopted |
| Syncing a wipe after each 1 MiB | Compaction fell behind, to 2.3 times the live bytes |

**Open.** Huge pages for the heap (`shmem_enabled=advise` with ZGC) cut lookups from 4.7 to 3.0 and the total from
75.3 to 72.3 us in one pair. Off-heap tables could get half of that without the setting, but a first touch of a
huge page would stall the loop. Compaction in log order copies about 1.2 records for each update, and with the
wipe the disk receives five times the client's bytes; choosing segments by their garbage needs erasure chains
that survive a missing segment. A writer still loads the old body, because reads are served from it until the sync.
