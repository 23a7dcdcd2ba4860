# The purge registry on disk

**Problem.** A wholly purged key kept 64 B of heap and a 37 B record, which every compaction copied, for ever.

## Order of the files

Anti-entropy, recovery, moves and reseed all scan a copy by update sequence, with durable cursors.

| Option | Outcome |
|---|---|
| Files sorted by key, about 24 B for each entry | A cursor below a flushed entry needs a second protocol, which scans by key and survives merges. A state can also change without a purge record (its version), so the purge log and reseed alone would not make copies converge. Not built |
| Entries in sequence order, with a sorted index of hashes | Chosen. Every scan sees what it saw before, so no message and no cursor changed. It costs 8 B for the index, and a second read for each hit |

A flush takes every key without leaves up to one sequence, so that number alone tells replay which keys were released.
A merge concatenates entries and never drops one: it cannot lose a cover, and the cost is 32 B for each repeated purge of an id.
Blocks start on page boundaries, so a repair finds the intact ones without any other section, and a damaged block loses at most 92
entries instead of a file. Damage to an index, a filter or a header loses nothing.

## Ordinals

| Option | Outcome |
|---|---|
| Never reuse an ordinal, and make the tables sparse | Each index keeps 4 B for each ordinal ever used, and 31 bits last 66 days at 3,000 purges/s on 8 shards (computed). Not built |
| Reuse after an index has applied the purge | Wrong. Indexes write no removals, so after a restart the id index would list the purged id for the ordinal's next key |
| Reuse after each index's erasure pass and commit | Chosen. Purged keys stay in memory for up to two thirds of `erasure_deadline` |

That rule needed three more changes. A pass rewrites only segments that predate a purge record, so the loss of a last leaf now
always appends one, and the first pass over data of 0.1.0 rewrites every segment with a dead document. A pass also waits for running
reads, which hold ordinals. And commits have strictly increasing numbers, so that a copy can refuse an index directory from before the pass.

Waiting for the periodic pass alone would let a reseed fill the heap with a registry of any size, so a pass also starts when the new
purged keys outnumber the documents. That rewrites at most one document for each purge.

A key without an ordinal counts as synced, so a flush waits for a sync first. `getDigest(key)` may answer "unknown", which edits and reads
treat as a mismatch; a small cache of lookups makes the retry succeed.

## Cold keys in anti-entropy

Anti-entropy first treated "unknown" as a mismatch too. After a restart it compares thousands of keys that `_compact` has made cold,
so a current copy fetched them at the catch-up rate, reported `catching_up` and passed no barrier. Searches got 503, and none was wrong.
The answer is "unknown" when a read without waiting fails: for an evicted page, and on tmpfs for every page.

`index-crashes --kills 25 --heap-megabytes 2048` on 4 shared CPUs; single runs, all but the last stopped early.

| Comparison of a cold key | Files | Kills | Result |
|---|---|---|---|
| "Unknown" is a mismatch | ext4, cached | 17 | No unknown digest and no barrier timeout |
| "Unknown" is a mismatch | tmpfs | 8 | 102 barrier timeouts; 71% of the 431,043 "missing" keys were unknown |
| One offloaded load for each unknown key, 64 at a time | tmpfs | 16 | About 70 timeouts. A page of 4,096 changes took up to 1.5 s, since each batch waited for the busy loop |
| One offloaded task for all cold keys of a page | tmpfs | 25 | Chosen. No timeout, and no 503 in 5,628 searches |

The catch-up budget charges these lookups like comparisons in memory. Their effect on reads with registry files on a slow disk is unmeasured.

## Figures

5M documents, each created and purged, in one store with 32 copies, on a shared machine; single runs.

| For each purged key | 0.1.0 | Registry files |
|---|---|---|
| Heap after a restart, including the process's base | 64.8 B | 4.5 B, of which 1.9 B are filters and fences |
| Directory after `_compact` | 86 B | 34 B |
| Bytes appended to the log, including compaction | 367 | 222 |
| Load of an absent key | 0.22 us | 0.25 to 0.34 us |
| Load of a purged key, files cached | 3.0 to 3.7 us | 7.7 to 9.1 us; 11 to 13 us when it decoded the whole block |
| Opening the store | 1.7 s | 0.65 s |

**Open.** A reseed looks up every entry that the target already has, at that cost; comparing digests of sequence ranges would avoid it.
The filters still grow, by 24 MB per node and day at 3,000 purges/s on 60 nodes.

## A copy without peers

Replay cannot name the key of a damaged header, and a damaged body or registry block loses covers, so any later answer may be wrong.
Repeating ordinals in commit records would narrow the first case only. The copy therefore refuses service until an operator decides.

The first version deleted every unlisted file at a start, so one damaged state record lost all covers of a merged file. A file now
gets a label with its copy and sequence range once it is synced, and a start after damage lists every labelled file again. That is safe
even for a file that was never listed, because it holds only synced states. It costs a second sync for each file.
