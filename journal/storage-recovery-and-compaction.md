# Storage: restart time and compaction pace

Figures are from `StoreBenchmark`, on a shared machine; mostly single runs.

## Restart with 20M keys in one store (goal: 15 s)

| Version | Start |
|---|---|
| Hash table grown during replay; snapshot due after 192 log bytes for each key | 16.4 s and 17.4 s |
| Hash table built once after replay, no snapshot | 6.0 s |
| Also a snapshot, due by a cost that counts 512 B for each record | 3.8 s |

The wrong guess was that bytes predict replay time. With 127 B records no snapshot was ever due, and the
time went into cache misses of probing and resizing. Replay addresses entries by ordinal, so it needs no
hash table at all.

Snapshots are fuzzy: blocks of 4,096 entries are encoded between requests while the tables change. Replay
from the snapshot's start position sets every changed entry again, so no copy-on-write is needed.

A node with 12M copies and 2 workers served 6 to 10 s after a kill, on 6 shared cores. About half of that opened the stores: 38% of it
built hash tables and change lists, 36% replayed the log, and 20% read the snapshot. No single part dominates.

| Attempt, on one store with 6M keys; medians of 5 to 7 alternating runs | Opening | Outcome |
|---|---|---|
| Prefetched hash slots, a vectorized scan of the zeroed tail, and smaller replay windows | 2.65 s against 2.66 s | Removed |
| The same, and the copies build their tables in parallel | 2.5 s against 3.4 s | Removed: the node showed no gain on busy cores, and storage may not start threads |

The least replay cost between two snapshots is 1 GiB. At 256 MiB, snapshots took about 1% of the CPU of the main workload.

## Compaction behind bulk updates (1M documents of 1.5 KB, Zipfian, unthrottled)

| Version | Disk / live after each 1M updates | Updates per s |
|---|---|---|
| 128 KiB steps, each waiting until less than 1 MiB of the log is unsynced | 2.34, 3.32 | 90,000 to 95,000 |
| 2 MiB steps when behind, waiting only for compaction's own previous step | 2.19, 2.00, 2.07, 2.18 | 83,000 to 106,000 |

The clients alone kept 1 MiB unsynced, so compaction got one small step for each commit.

**Open.** Oldest-first cleaning copies cold documents on every pass: at a ratio of 1.6, up to 1.7 bytes
for each byte that clients write (computed), and every byte is also zeroed once. A read and update costs 13
to 24 us with compaction. A second log for moved records would save most of the copying under skewed
traffic, but the eraser relies on one order: a record outlives all that it supersedes. The wipe of one
segment could also overlap the scan of the next. Neither was built.
