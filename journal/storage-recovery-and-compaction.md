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
