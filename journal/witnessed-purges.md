# A purge waits for the witness file, and a lost file is evidence (K5, F601)

## Problem

[Rollback witnesses](rollback-witnesses.md) had two gaps, both found by independent tests, run by a model.

- **K5.** The counter rose once a second. If all nodes stopped within a second of a purge's 201 and returned on snapshots of their data directories, they served the document.
- **F601.** In a container, the default `witness_directory` lay in the container's own layer. A recreated container made a new, empty file, which accused nobody. Restored volumes then served a document that had been purged five seconds before the stop.

## K5: where the wait goes

| Option | Verdict |
|---|---|
| In the log's commit: every commit with a purge record also syncs the file | No special case, but it delays the writes that share the commit, and ties them to a second volume. At the brief's rate about a fifth of the commits have a purge (calculated) |
| A call to all copies after the purge is saved | One more round trip and commit. It is also wrong with a quorum of any two: the copy that holds the purge but was not asked can roll back unnoticed, and serve together with the copy that lacks it |
| At each place that acknowledges a purge | It misses the repetition of a purge, which a quorum read answers without storing anything. The coordinator makes such repetitions by itself after a failed proposal |
| **For each key: its covers count as synced only once the file has a later counter** | Chosen. Proposals, merges, reads and rules all answer through `UnwitnessedPurges`, so the repetition needs no code. A read of another key pays for one test of an empty map |

The counter rises once for each iteration of the loop that changed covers, in the same commit, so the wait is one more sync of 4 KiB for each phase of a purge. The other nodes still get the counter once a second.
A metadata version has room for 2^32 increments, which a worker reaches only after billions of purges without a change of the metadata. It would then accuse one recovered copy once more.

**Two cases do not wait,** because refusing a purge keeps the document for certain:

- The file cannot be written. Purges are what frees a full disk. The failure is logged, and receipts wait, as before.
- The store may not raise its counter, because it cannot yet tell that it is the latest directory. After a power loss with one node still down, the copies that wait for that node keep their store in this state, and the store's other shards must take purges.

Writes keep the window of a second. Closing it would add a sync to every commit.

**Cost.** Three nodes on one idle machine of 32 cores, 200,000 `clinical` documents, an open loop of 25,000 requests/s, three alternating runs of 20 s. Steal time was at most 0.1%, and the echo's p99 1.1 to 1.8 ms.

| Median of the runs (range) | Before | After |
|---|---|---|
| Purge, median in ms | 11.0 (10.8 to 11.2) | 16.3 (15.9 to 16.6) |
| Purge, p99 | 19.7 (19.3 to 26.9) | 26.9 (26.6 to 28.2) |
| Update, p99 | 11.1 (11.0 to 12.4) | 11.8 (11.8 to 12.2) |
| Read, p99 | 6.1 (6.1 to 7.0) | 6.4 (5.9 to 6.4) |
| CPU for each request, µs | 312 (304 to 324) | 316 (309 to 323) |

The guess was one more millisecond for a purge. It is five: each of its two phases waits for the file, with two hand-offs between threads, and may then miss a commit of the 5 ms interval. Which of these dominates was not measured.
Only the last phase needs the wait, but a copy does not know whether a proposal is the last.

## F601: a missing file

The store records the continuity id under which its file last had a counter. An empty file is then harmless in two cases: the store never had one, or the marker still proves that the store is current.
Otherwise the node cannot tell a rollback from a reboot, so it writes a higher counter into the new file, and the existing proof does the rest. One such node recovers from its peers; several need `accept-loss`.

| Rejected | Reason |
|---|---|
| Only refusing `overlay` and `tmpfs` at the start | An `emptyDir` volume, or the boot disk of a recreated virtual machine, looks like any ext4. The refusal exists too, because it reports the mistake before it costs anything |
| Refusing to start without the file | One node with a new boot disk can recover by itself |
| Inferring a former file from a counter above zero | The file is also empty after a crash before its first write, and on a full disk |

**Cost.** Data directories that move to other machines all at once need their witness directories. The first sign was `FormatCompatibilityTest`, whose archive of the current version had only the data; released archives lack the attribute, and open as before.

`Files.getFileStore` could not tell the file system: it compares paths, and returns the mount that an overlay hides (F605). `Mount` takes the mount id of an open descriptor instead.

## Tests

`RollbackWitnessTest` rolls back at the instant of the 201, with a mutation for each fix. `MountTest` uses real overlays.
