# N123: a failed mapped read stops the node without invalidating its marker

**Found by** a review of the libraries, run by a model.

**Symptom.** A read of a truncated file throws `InternalError`, not `IOException`.

**Cause.** The JVM reports SIGBUS that way.

**Fix.** No read accesses a mapping. A cached read calls `mincore` and then `pread`, and leaves a failure to the blocking read. That one has an index rebuilt, so the node does not stop again
after each start. For a truncated log it invalidates the marker and stops the node, and the next start repairs the log.

**Failed attempt.** Catching the error around the copy passed several test runs, and then failed one: the JVM raised the error after the method had returned.
A handler for the whole loop was rejected too, because a future can absorb the error in the middle of a change.

**Cost.** Two system calls for each cached read. Random reads of 1,500 bytes took 3.5 us instead of 0.7 us, in one run on a loaded machine.
A search leaves the event loop after 256 probed pages instead of 2,048.
Three alternating pairs of `DOCUMENTS=500000 bin/measure-workload . out capacity:closed:20:15` on 32 shared cores gave 93,000 to 135,000 requests per second before, and 72,000 to 113,000 after.
The ranges overlap, but the least disturbed pair lost 18%, at 127 instead of 102 us of CPU per request.

**Test.** `LinuxFileSystemTest.mappedReadThatFaultsLeavesTheErrorToABlockingRead`. It truncates the file; a device error was not injected.

## Unreadable log sectors

Each read of one stopped the node, also at its start.
The scrubber only logged its error. It now also sets `scrub_read_errors`, which has an alert.

**Failed attempt.** A block that failed twice counted as damage, so that its records were fetched from the peers and compaction overwrote it.
That was undone: a transient error would destroy intact records, also those of a sole copy.

**Fix.** The same, under three conditions (`BadBlocks`): two reachable peers of each copy serve, a sync between the two reads succeeds, and the store has had fewer than 64 such blocks.
During a start the peers are unknown, and it suffices that the placement has them. The read returns invalid bytes, so the existing handling of damage does the rest. Otherwise the node stops as before.

**Rejected on paper.** Failing only the request with 503: callers such as `CopyRules` take that status as proof that the copy is recovering, and would skip a rule.
Waiting for a retry: the waiting loads would be unbounded.

**Cost.** A transient error in single blocks that hits the same record on all its copies at once now discards it, as bit errors there would.

**Tests.** `UnreadableSectorTest` and `DiskFaultTest.unreadableSectorIsRepairedFromThePeers`, on a simulated disk. No real device error was injected.

## A transient error on all copies

The conditions above rest on what a copy last heard, so three copies could each discard the same record.

**Fix.** A copy forgets the record only in memory, and its store suspends commits. `DiscardGuard` then asks both peers with the existing request for their incarnation, whose answer follows their own commits and names a loss.
Of two copies that fail together, at least one therefore gets no confirmation. After 30 s it stops the node, and its files are unchanged.
The eraser no longer clears an unreadable block, which destroyed the neighbors of a purged record. It reports damage, and compaction removes the block under the same guard.

| Rejected | Reason |
|---|---|
| Fetch the record before forgetting it | An unreadable header hides which keys are affected, and the eraser and registry files would each need their own path |
| Fail the read, ask, and repeat the task | The eraser's tasks are not repeatable |

**Cost.** The worker commits nothing for one round trip, or for up to 30 s. Two nodes that meet bad sectors within that round trip both stop.

**Tests.** `TransientReadErrorTest` and `BadBlockTest.eraserDiscardsNoNeighborBeforeThePeersPermitIt`.

## A transient error during a start

A start discarded what it could not read without asking, so the same error on all three nodes lost the record. After a power loss, an unreadable last batch even counted as a torn one, and no loss was reported.
A block that the start had masked was also exempt from the guard for the rest of the process.

**Fix.** Recovery first changes only memory, and returns its erasures as one step: the tail, unusable header files, detached segments and unlisted registry files. If it lost records while a block was unreadable,
that step and all commits wait until the peers of every copy confirm intact copies. Meanwhile the store refuses the requests for its incarnation with an error that counts as a loss, so two such nodes report a loss, and `accept-loss` releases them.
The store reads the blocks again every 10 s, and stops the node if one is readable, because only a replay can recover its records.

| Rejected on paper | Reason |
|---|---|
| Commit the loss, and delay only the rewrite | New commits overwrite the tail, and a record that returns after a partial recovery can collide with a reused ordinal |
| Retry for a fixed time | It only lengthens the error that loses data |

**Cost.** All copies of such a worker wait for the last of their peers, and `declare-lost` or an `accept-loss` of only some of its shards times out until then. Without a marker, any unreadable block counts as a loss.

**Tests.** `TransientReadErrorTest.errorDuringTheStartOfAllNodesDiscardsNothing` failed on all 8 seeds; the two tests after it, and `BadBlockTest.startKeepsARecordWhoseReadFailsTransiently`.

## The guard outlasted its block

A review by a model found a regression. After one unreadable block, every later checksum failure of that process needed both peers, and stopped the node without them. Release 0.5.0 kept running.
The guard now applies only while a file with a masked block exists (`BadBlockTest.checksumFailureAfterARepairedBadBlockNeedsNoPeer`).

## Without two intact peers

An unreadable sector still stopped a node that had no peers, or a peer down. On three nodes, that ended the quorum of every shard.

**Fix.** Such a read fails with its own error (`UnreadableRecords`), and no reader sees invalid bytes, so the record stays.

| Reader | Result |
|---|---|
| A request, a peer or an index | 503, or a retry. Another copy can still return the body |
| The load of a rule | The copy refuses service and retries. It was the only caller that skipped a record after status 503 |
| The eraser | The chain counts as broken. It erases the other chains, but confirms none until compaction has passed the block |
| Compaction, and the merge of registry files | They repeat the round after 10 s, or the merge after a minute |
| The start of a sole copy | The node runs, changes no file, and waits for `accept-loss` or for the block, as with two unreadable copies |

Once both peers serve, the next read treats the block as damage. A process assumes no intact peers in its first 5 s, because it has not yet noticed the absent ones.

**Cost** (reasoned). Compaction frees no space while it waits, so a long outage can fill the disk. A sole copy waits until the block is readable or overwritten; an overwritten block is ordinary damage.

**Tests.** In `UnreadableSectorTest`, the two former expected failures, `compactionWithoutIntactPeersWaitsAtAnUnreadableBlock` and `eraserWithoutIntactPeersConfirmsNoErasureBehindAnUnreadableBlock`;
`ColdRegistryTest.unreadableBlockFailsLookupsAndMergesWithoutALoss`; `RuleStorageTest.copyServesOnlyWithItsUnreadableRule`; and in `TransientReadErrorTest`,
`nodeWithABadSectorKeepsTheQuorumUntilItsPeerReturns` and `soleCopyThatStartsWithABadSectorKeepsItUntilAcceptLoss`. No real device error was injected.

**A node still stops,** with its records intact, after a failed write or sync, after 64 bad blocks, or if a peer fails in the seconds between its last response and the guard's question.
