# Index liveness, commits and erasure

## Problem

An index must never return a purged revision, must advance its purge checkpoint only after a durable
commit, and must commit every few seconds so that purge logs stay short. With 128 copies per node, a
flush per commit costs 33 us per document against 13 us for flushing by size (component measurements
that preceded the engine).

## Options for liveness

| Option | Verdict |
|---|---|
| Compare each hit's update sequence with the store's at query time | Wrong: the store shows unsynced and unindexed changes, so a document that is being updated would vanish from the results. It also costs a cache miss per counted hit |
| Tombstone files per segment | Correct, but every commit writes them, and recovery has another format to verify |
| A live bitmap per segment in memory, derived on opening | Chosen |

A segment records the update sequence through which it is current. On opening, its document is live
exactly if the store's sequence for that ordinal is not higher; a later state is in a later segment
or is replayed. An id does not depend on the revision, so the id index uses the store's flags
instead, and an update costs it no load. A commit is then a manifest of under 200 bytes. The price
is a pass over all ordinals at each start: 0.85 s for 1M documents with replay and a cold JIT.

## The purge log is not read

The store commits each purge record together with a change of its key, and the change scan includes
keys without leaves. A scan that reaches the end has therefore reindexed the key of every purge
record, and the index takes the purge sequence of that moment. Reading the records too would repeat
the same work. The checkpoint is still registered first and advanced after the commit.

## Hidden changes

A later change of a key hides its earlier one from the scan. Passing sequence T therefore does not
prove that the index reflects the copy as of T; only a scan that reaches the end does, and only it
releases waiting queries. Each batch awaits a sync after its scan and loads, which also makes the
hiding change durable before the cursor passes the hidden one.

## An index that is newer than its copy

Comparing sequences fails after a restore, because the copy takes a new incarnation and is ahead
again at once. The store's continuity id would detect that, but it also changes on every reboot, and
would rebuild all indexes after each power loss. Instead each commit first stores the copy's
sequence as an attribute of the copy, which rolls back with the copy's files.

## Erasure

Tracking which segments hold a purged key needs state for every superseded revision. At thousands of
purges per second every segment has one anyway. So a segment records the purge sequence at which it
was written, and a pass rewrites those that are older than the target and have a dead document. It
needs no durable state and no wall clock; the price is one pass shortly after each restart. A pass
costs 9.5 us per document, or about 0.1 core for 20M documents every 35 minutes.

## Evidence

The model test passed 1,000 seeds with random limits, crashes, power losses, cache misses and write
errors, and a crash at each file operation of a fixed workload.
