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

Both are built: `Segment` uses `preadv2` with `RWF_NOWAIT` if `FileSystem.openMapped` returns a plain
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
