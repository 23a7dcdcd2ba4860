# Rollback witnesses (K5)

## Problem

If two or three copies of a shard returned to snapshots on rebooted machines, the only evidence was a log position in the metadata. Each record rewrote the whole metadata on every node,
so it was made every 16 minutes on 60 nodes. A purge in that time could be undone unnoticed, even after its receipt said `erased`. [The first entry](bugs/K5-rollback-without-evidence.md) has that design.

## Design

Each store raises a durable counter in every second in which its copies change, and sends it to five other nodes and to a local file. A witness keeps the maximum. It learns only synced values, so it cannot accuse an intact disk.
Copies that recover together wait for the witnesses outside their placement. A receipt waits until each holder's file, and a majority of those witnesses, have a counter from after the purges.

| Option | Verdict |
|---|---|
| Log positions, ordered by a metadata commit after each start | Rejected. That commit must pause while any disk is full ([N170](bugs/N170-position-commit-stops-full-voters.md)), which would block receipts. The 64 retained continuity ids can also expire |
| A counter, which passes a witness's higher one only after the store has recovered | Chosen. It needs no commit, so `StorePositionRecorder` and `FreeSpaceProbe` are deleted |
| Six witnesses for the cluster, with a file of slots that a new witness copies | Rejected. It needs a handover and a file format, and sends all updates to six nodes |
| Five witnesses for each store, which keep the counter as a store attribute | Chosen. The store remembers them, so a new member displaces none, and it sends the counter to a successor itself |
| A majority of the answers suffices for a recovery | Rejected: two witnesses with new disks would outvote the one that knows. Only answers with a counter count, unless all have answered |
| A local file only if `witness_directory` is set | Rejected. On three nodes, the metadata directory used to detect a rollback of the worker directories alone, so it was the default of 0.5.0 |
| The file lies beside the data directory, and is named after the cluster | Chosen in 0.6.0; see [K5](bugs/K5-witness-rolls-back-with-data.md) |

**Failed attempt.** At first, a store raised its counter whenever no witness had a higher one. In the random simulation, empty mount points did so before the real directories had reached a witness, and these then counted as lost.
A store that has not recovered since its start now also needs a serving copy, and no lost one.

Two more false losses came from witnesses that are deselected and later selected again, as when a cluster goes from four nodes to three and back:

- The process forgot that it had sent the witness's counter itself. The fault scenario found that on real processes.
- A store that recovered in between started below its former directory's counter, which that witness still had. A counter is now at least the metadata version times 2^32. `RandomWitnessTest` fails without that.

A single copy can still be accused once more, and recover again, if it stops within about a second of its recovery from a real rollback, or restarts without having reached any witness since.

**Cost** (reasoned, not measured). Under writes, each worker makes five small calls, five witness records and one 4 KiB synced write a second. An idle worker sends five calls a minute and writes nothing.
On four or five nodes, a stopped node now delays the receipts of shards that it does not hold. On four nodes, it also keeps their rebooted copies waiting until `declare-lost`.

## What stays impossible

Let S be the disks that learned of a change or of a later counter. Compare two executions:

1. The machines of S lose power at time t, and restart.
2. Their disks are copied at t, the change is saved, and they restart on the copies.

After the restart, every disk, marker and message is equal in both, because no disk outside S depends on the change. The first must serve, or no cluster would survive a power loss without an operator. So the second serves the state of t.
Only a larger S helps, and each way to enlarge it before the response costs what the brief excludes: a change is saved once two of three copies have it, so it cannot wait for a fourth disk.

That leaves two cases, which the guarantees state as limits:

- The copies return together with their witness directories, and with half of their other witnesses while the rest do not respond, or with all of them. On three nodes, that is any snapshot of all whole machines.
- A write or `_purge` was saved about a second before its nodes stopped, or while they reached no majority of their witnesses, and its copies return to just before it.
  An `erased` receipt has no such window.

## Tests

`RollbackWitnessTest` checks each side of that contract, with the former expected failure as `rollbackOfEveryDiskServesExactlyTheStateOfTheSnapshots`. `RollbackTest` runs it on processes.
Two mutations remove the proof and the wait.
