# The release check of 0.3.0

The promises were listed from the project's brief and the user docs, apart from the work on the changes. The
checkers of client histories share no code with the server.

## Promises

| Promise | Checked by |
|---|---|
| A saved write survives crashes, and every later read or query reflects it | `SAVED_WRITE_IS_REFLECTED`, `SUPERSEDED_REVISION_NEVER_RETURNS`, `READS_ARE_MONOTONIC`, `CONTENT_MATCHES_WRITE`, `ATTACHMENT_STAYS_WITH_LEAF` |
| A saved purge holds on every copy, index and feed, and against replication | `PURGED_REVISION_NEVER_RETURNS`, `PURGED_TREE_NEVER_RETURNS`, the two refusals of purged revisions, `ERASED_CONTENT_IS_SUPPRESSED` |
| Purged bodies leave the files, and a receipt is true | `ERASED_BODY_IS_IN_NO_FILE`, `ERASURE_ORDER_COMPLETES`, `RECEIPT_MATCHES_STATE`, the final search of the files |
| A copy that is too far behind refuses service and reseeds | `long-split`; the expiry faults |
| Compaction keeps the purge records that a live checkpoint needs | `index-crashes`, `PURGE_FEED_SKIPS_NOTHING` |
| Copies and indexes converge, and the change feed skips nothing | `NODES_CONVERGE`, `verify`, `CHANGE_FEED_SKIPS_NOTHING` |
| A 4xx stores nothing; one of several concurrent updates is saved | `REFUSED_WRITE_IS_NOT_STORED`, `VERDICT_USES_CURRENT_STATE`, `ONE_CONCURRENT_UPDATE_IS_SAVED` |
| An operator's mistake gives no wrong answer and no false report | The checks of fenced nodes, foreign directories, two lost copies, `status`, `/_up` and `safe_to_stop` |
| A revoked user is refused | `REVOKED_USER_IS_REFUSED` |
| A stale routing table costs only a hop | New: three clients route by a table that they never refresh |
| A partition query returns exactly its partition | New: `--partitioned`, with queries that only their path restricts, and final counts |
| A shed request stores nothing | New: the fault `OVERLOAD`; a 503 with `Nothing was stored.` counts as a refusal |
| Hedges and expired deadlines cost only time | New: the faults `SLOW_NODE` and `EXPIRED_DEADLINES`, and clients with timeouts of 4 and 25 ms |

A client cannot see whether a request was hedged, or dropped at its deadline, so the history does not count those.
This check does not measure read latency during catch-up, or the 10 seconds until a body is overwritten.

## Failures

| Found by | Failure | Cause | Fix |
|---|---|---|---|
| `faults`, in the races before the first fault | Two updates of one revision both got 201, and remained as conflicts | Two copies refused each other's proposal, and abandoned their own when the third was silent for 20 ms. One retried and won; the third then applied the other. 0.2.0 has the same code | A contended proposal waits until the third copy is unreachable, after 1 s. A longer silence is a fault, and may still leave a conflict |
| Seeds 2000446 and 2002744 | A shard refused service after the loss of one disk | The target of a move restarted on an old disk. Its recovery still waited for the source when it learned that the move had ended, so it served with its loss on record. The next loss counted as the second | The end of the move ends that recovery. The I19 checker now fails any serving copy that reports a loss |
| `ScenarioTest` | `declare-lost` for an isolated node kept getting 409 | The test was wrong. A running node reaches a node that was added later without a proxy, so it was not isolated | That fault restarts the node first. The other partitions of `--moves` can still be partial for this reason |
| `faults --moves` | Three shards refused service after two unmounted directories returned | The test was wrong. A move cut over to one mount point while a peer recovered into the other, so the fault discarded two copies | That fault waits for the end of the moves |

## Runs

Unless noted, on one shared 32-core machine whose load average was mostly 50 to 130. `faults` ran one round, with `--rate 1000`.
A passed run has no violation, no wrong answer in the main workload, identical copies, and no purged body in any file.

### At `b93ab3e`

Some builds lacked one pair of redundant parentheses of that commit.

| Run | Result |
|---|---|
| Seeds 3,000,001 to 3,034,000, and 2,000,001 to 2,006,000 | 40,000 passed. The target was 100,000 |
| `faults --seed 1507 --rewrites`, all 26 faults | Passed: 148,097 requests, 244 shed |
| `faults --seed 1508 --moves --partitioned`, all faults | **Failed** at its first fault, through the error in the test of two unmounted directories |
| The same after that fix, with 12 of the faults, that one included | Passed: 133,080 requests, 33 shed |
| `faults --seed 1509 --partitioned`, with 14 of the faults | Passed: 65,976 requests, 143 shed |
| `long-split`, **reduced** from 20M to 1.5M purges, with `max_pinned_size` of 64 MiB | Passed; the reseed took 22 s |
| `index-crashes --seed 1512`, **reduced** from 200 to 25 kills | Passed: 1,065,500 purges at 2,399/s, 149 compaction requests, 8,114 searches |

### Before the two server fixes

| Commit | Run | Result |
|---|---|---|
| `24267b6` | `faults` with the 23 earlier faults, seeds 1501 to 1503: plain, `--rewrites` and `--moves` | Passed: 148,335, 134,355 and 250,476 requests |
| Before `1892e2a` | `faults --seed 1504 --partitioned --nodes 4` with the new faults and a kill; `record --partitioned --overload` for 20 s. No main workload | Passed: 24,474 and 5,101 requests |
| `24267b6` to `e317f56` | 3,000 seeds from 1,000,001, 1,000 from 1,100,001, and 10,000 from 1,200,001 | Passed |
| `4644df5` | The `faults` command of `ScenarioTest` | **Failed**: `declare-lost` |
| `e317f56` | The same | **Failed**: two saved updates; no other violation in 336,737 requests |
| `e317f56` | `long-split` with 1M purges and `max_silence` of 40 s | Passed |
| `d736ec7` | About 9,350 seeds from 2,000,001 | **Two failed** |
| `d736ec7` | 1,200 of them, with the stricter I19 checker | Only seed 2000446 failed |
| `d736ec7` | `long-split` at full size | Stopped at 3.1M purges, because it reached only 9,000/s |
| `d736ec7` | `long-split` with 4M purges, `index-crashes`, and `faults` with seeds 1505 and 1506 | Stopped for the fixes, without a result. Seed 1506 had stalled in the fault of two unmounted directories |

Shortly before `d736ec7`, `record` also ran for 220 s against three machines with 8 cores each. The faults were three power losses of one node
and two of all, a pause of 8 s, and delays of 100 and 1,500 ms. A first attempt was void, because a power loss dropped an unsynced `node.yaml`.

| Recorder | Requests | Shed | Violations |
|---|--:|--:|--:|
| `--overload` | 167,546 | 94 | 0 |
| `--partitioned` | 152,465 | 103 | 0 |

`verify` then found 1,174,491 records identical.

## Changes to checkers, limits and scenarios since 0.1.0

The diffs of the checkers, the history models and the scenarios that 0.1.0 had were read. For the other tests, a script listed every
assertion and constant that was removed or changed.

| Change | Finding | Action |
|---|---|---|
| `63c867a`: an erasure test allowed five maintenance periods, not four | Weaker: it followed a longer delay in the eraser | The test and the delay are restored |
| The simulator let any purge by revision remove an overlapping edit of any generation | Weaker than the guarantee, which allows that only for a purge of every leaf | Restored: a purge that reports a remaining leaf must spare longer branches that do not descend from a named revision |
| The client history allows the same after `remaining: []` | It is the documented cover. `PURGED_TREE_NEVER_RETURNS` now requires that removal | Kept |
| `3dff035`, `fec3593`: I14 exempts a successor that no holder knows | That node needs a round with each holder before it votes, so it holds no saved change. The exemption ends with the outage or the next loss | Kept |
| `b5db2f6`: I14 exempts a return to a former machine | The power loss was that of the other machine. The checkers of responses still apply | Kept |
| `905f2ad`: I1 counts a disk that wiped a document for a damaged archive record | It needs a flipped bit, a failed checksum of that document, and a sync of the body. Two syncs are still required | Kept |
| The check of `status` counts only states that both peers have synced | That is the definition of a saved change | Kept |
| `MetadataFaultTest` accepts a loss before its last command | Weaker: the test no longer shows that the group resumes unaided, and a refusal without proof would pass. It still requires one history and every saved command | **Not restored**: the group now refuses by design in 3 of 200 seeds |
| The open loop has a pool for each class, and ejects a URL that answers no read | Reads no longer wait behind writes in the generator. A failed read, or a second without reads, now counts as over the limit. Latencies are not comparable with those of the earlier generator | Kept |
| `topology` runs without proxies; the probe of `limits` has more threads | Both remove latency that the test itself added. The rates and limits are the same | Kept |
| The tests of the former admission, index pacing and slow-peer probes are deleted | Their code is gone. `TaskSchedulerTest` covers the new decision to shed; no unit test covers the HTTP refusal | Kept |
| I15, `heal` and the erasure checks of client histories | Stricter | Kept |

## After the last server fixes

On three real machines at `b93ab3e`, with three single and two all-node power losses, a pause and delays of 100 and 1,500 ms, the recorder checked 170,625 and
150,797 requests without a violation, and `verify` found all copies identical. None was shed, so that run did not cover shedding. The same at `49db72e`: 307,147 requests, 119 shed, no violation.

- **`faults --moves` failed once in the full test suite at `b93ab3e`,** with `is_converged` while two nodes ran on empty directories. The test was wrong: both were in one zone, shared no shard,
  and had recovered. The fault now takes nodes of different zones, with unchanged checks. A second reader confirmed that from the code.
- **`verify` left copies unverified on 60 nodes,** because its concurrent steps exceeded one node's memory for queries. The command now retries a 503.
- **The next two runs of `faults --moves` both failed** with `is_converged` while node 7 was paused. Its log shows that it had been removed 30 s earlier, so the status was right.
  The recorder now keeps the status's members, and the check skips an added node that is not among them.

## Upgrades

The first upgrade checks used a script that was never checked in. `bin/scenario upgrade` replaces it. Under the earlier release, one of three nodes misses updates, creates, purges, an order by ids
and one by selector. One of the others then gets SIGTERM and one SIGKILL. Under 0.3.0 the lagging node starts first and must answer 503. The scenario then requires the same content
through every node, 403 for each purged revision and its parent, an earlier change token that skips nothing, both receipts at `erased`, and no purged id in any file. It restores the earlier
release's backup twice: over the upgraded database, and with that release's registry export after `erase_registry=true`.

The databases hold about 60 documents, so registry files and merged index segments are left to `FormatCompatibilityTest`.

| Server code | From 0.1.0 (`f8cd546`) | From 0.2.0 (`2367378`) |
|---|---|---|
| `9a513f1`, before the scenario had conflicts, attachments and settings | Passed | Passed |
| `7799b57` | Passed | Passed |
| `4a13f29` | Passed | Passed |

`data-directories/0.3.0.zip` was written again at `7799b57`, because leaves had gained a fence history and index segments a new version. No release had written the former archive.
The sample has no posting list that is long enough for pages.

At `4a13f29`, the examples of the README, of getting started, data layout and backup ran as written, on other ports, from a fresh clone and from the release archive. That did not include `bin/test`.

## Review of the changes after `4eeca6a` through `fe200fdd`

The diffs of the server, the checkers, the scenarios and the existing tests were read apart from the work on them.

| Finding | Evidence | Fix |
|---|---|---|
| After an outage whose requests all got 503, the concurrency limit reported shedding for an eighth of the outage. Lower classes stayed at 8 requests | `stopsSheddingSoonAfterALongOutage` failed | The interval is at most 625 ms |
| The limit of a replica set refused orders by ids, whose reads run in the write class | `SlowReplicaSetTest` failed once it sent orders | Only reads of the read class are limited |
| The shared flush was enabled where `/proc/fs/ext4` is hidden, so with an unknown journal mode. Its check threw for an unlinked file | A test shows the second. No data loss was reproduced | It needs the options in `/proc/fs/ext4` |
| A remote copy with a standing write queue of over 1 s refuses forwarded reads, those of an order too. The order then gets 503, or retries | From the code; it predates these changes | **None** |

The shared flush was checked on loop devices under Linux 7.3: an overwrite and `sync_file_range` of one file, then `fdatasync` of another, clean file.
With `data=ordered`, `data=writeback`, no journal, `fast_commit`, `lazytime` and `journal_data`, each of 200 syncs sent a flush to the device, and a copy of
the mounted image held all 200 writes. A loop device has no volatile cache, so this shows the requests, not a power loss.

At `f555d9e5`, 2,500 connections pipelined writes to a real cluster for 15 s, with two pauses of two nodes and six selector orders. The 16,950 saved writes
and the 12 that followed an order were all read back, and none of the 17,793 shed writes was stored.

| Change to a test | Verdict |
|---|---|
| `PurgeRulesTest`: the test of a stemmed ancestor is replaced | Its one case now has the opposite result by design: a child of the purged revision in no live history is covered. The new test covers every revision of the live history, and `PurgedTreeIsNotReturned` is stricter |
| `MetadataFaultTest` accepts a loss only if a published version is on no node | Stricter. It restores what the table above lists as not restored |
| `TWO_LOST_COPIES_REFUSE_SERVICE` and `STATUS_MATCHES_STATE` with four members | Stricter. With three members they are unchanged |
| `Membership` reads the members through each initial node after a change | Needed by the stricter status check. It shortens the time in which those nodes have a stale placement; the simulator still delays metadata |
| Proxies to an added node, and no restart before `declare-lost` | Stricter: the partitions are complete |
| No database is created while two directories are unmounted | A narrower workload with the same checks. The fault discards two of the three copies of such a database, which I19 does not promise to survive |
| `LateWriteTest` replaces two tests of `SuppressionTest`, and five removed rules replace two | Stricter: a late match must be refused or purged, where a failed order passed before |
| `DiskFaultTest` waits for the index files | As strict: only a precondition changed, and no file has the body when the acknowledgement is released |
| The removed rules `INCARNATION_VOTES` and `FSYNC_BEFORE_ACKNOWLEDGEMENT` | The same rules at their new locations |
| The test of `isCongested` is deleted | Its code is gone. `ConcurrencyLimitTest` and `HttpOverloadTest` cover the refusal |
| `limits` has five more cases, and reconnects refused clients | Stricter: no limit changed. The number of connections that are held is printed, not asserted |
| The simulator's move to `src/main`, and the splits of large test classes | Null checks and moves only |

## The full-size runs at `a4be1e0d` and `f3fa0342`

They ran on separate virtual machines (AMD EPYC), whose speed varies and whose network tunnels use their cores. No run returned a wrong answer.

### Failures

| Found by | Failure | Cause | Fix |
|---|---|---|---|
| Seeds 4010368, 4041209 and 4063989 at `a4be1e0d` | A serving copy reported a loss, so the next one would count as the second | The recovery of a move's target waited only for the source. It did not end if that was then removed as lost, or if the move ended during an unconfirmed expiry | `f3fa0342`, with two cases in `MoveTest` |
| Seed 4126340, with and without that fix | A shard answered 503 until `accept-loss`, after the loss of one copy | A node that had once started on a replaced directory recorded a loss for a new incoming copy. The end of the pre-copy clears that, but this move cut over during a reseed | After `f3fa0342`; see [below](#the-loss-of-an-incoming-copy) |
| `ScenarioTest` on 2 cores and 8 GiB: `topology` | 116 requests failed in the rolling restart | **Not established**, because the logs were not kept. Six nodes saturated the machine: read p99 was 377 ms in the median second | **None** |
| The same: `faults --moves --rewrites` | After `UNMOUNTED_DIRECTORY`, a copy still waited for one peer at the timeout of 120 s | **Not established**. Earlier waits of that run took up to 104 s. The scenario passed on 8 cores, with other seeds | **None** |

### On one machine

The scenarios had 8 cores each. `faults` ran one round of all 26 faults, with `--rate 2000`.

| Run | `a4be1e0d` | `f3fa0342` |
|---|---|---|
| Seeds 4,000,001 to 4,100,000 | **Three failed** | Passed, in 6 core-hours |
| Seeds 4,100,001 to 4,150,000 | Not run | **One failed** |
| `faults`, seeds 1532 and 1536 | Passed: 190,459 requests, 84 shed | Passed: 164,350 requests, 113 shed |
| `faults --moves --rewrites`, seeds 1533 and 1535 | Passed: 272,422 requests, 39 shed | Passed: 315,482 requests, 3 shed |
| `long-split`, 20M purges | Passed: 28,196/s, reseed in 108 s | Passed: 26,457/s, a purge log of at most 568 MB, reseed in 103 s |
| `index-crashes`, 200 kills, seeds 1531 and 1534 | Stopped for the fix after 75 kills | Passed: 3,346,000 purges at 2,875/s, 389 compaction requests, 34,680 searches |
| The main workload: 3 nodes, 500,000 documents, 10,000 requests/s | Stopped for the fix after 8 minutes | **Stopped after 29 of 30 minutes**, so without the final read of every id. No failure or wrong answer; `verify` found 2,804,544 records identical |
| The Java tests, divided among five machines of 2 cores, without lint and conformance | Stopped for the fix | 2,821 passed, **2 failed**, and 8 that need devices or Chromium were skipped. `ScenarioTest` took 27 minutes |

In the 29 minutes, read p99 exceeded 50 ms in one second (189 ms). Memory and disk use did not level off, but the data also grew, by 22%.
From minute 1 on, a node's directory grew from 1,573 to 2,213 MiB, of which 971 MiB were live. Its proportional set size grew from 3,420 to 3,780 MiB, with a heap limit of 4 GiB.
The heaps after a major collection held 352 to 778 MiB at minute 15, and 382 to 654 MiB at the end. A run of this length does not exclude a slow leak.

### With power loss

`record --seconds 220 --races 20` ran against three machines of 4 cores, beside the main workload at 4,000 requests/s.
Every run had no violation and no wrong answer, and `verify` found all copies identical.

| Commit | Seed | Power losses of one; of all | Partitions; pauses | Requests | Shed |
|---|---|--:|--:|--:|--:|
| `4a13f29f` | 1520, volatile cache | 0; 11 | 0; 0 | 34,844 | 8 |
| `a4be1e0d` | 1521, `--overload` | 4; 3 | 3; 1 | 104,123 | 6 |
| `f3fa0342` | 1522, `--partitioned` | 2; 3 | 3; 2 | 99,807 | 5 |
| `f3fa0342` | 1523, `--overload` | 1; 3 | 3; 3 | 95,161 | 45 |
| `f3fa0342` | 1524, volatile cache | 1; 9 | 0; 0 | 34,257 | 25 |

**The shared flush was enabled** on the machines' volume, ext4 with `data=ordered`: a node counted 8,275 group flushes for 11,591 commits. But their power loss keeps an overwrite
after `sync_file_range` alone, so it cannot show a missing flush. The runs with a volatile cache therefore used ext4 on a buffered loop device, and shut down the file system of its backing file
without a log flush. There a probe lost such an overwrite, and kept one that an `fdatasync` of another file had followed. No physical disk lost power.

The recorder has no checker for write fences, so a script that is not checked in ran beside it. At `f3fa0342` it sent 24,320 creates, and followed 189 selector orders to `erased`.
Every matching write that was answered before its order was absent, including 139 that got 503. Every 201 that started after `saved` was present, and none of 9 shed writes was.
No receipt named a disk after a power loss. That a receipt does name a replaced directory is still checked only in one process.

### A slow disk

The same machines at `f3fa0342` held 100,000 documents, and got half of their closed-loop capacity of 28,295 requests/s. One disk was capped at 5 MiB/s, three times for 30 s.
These are p99s in ms through the other two nodes, for the 15 s before the cap and from 3 s after its start. None of their requests failed.

| Cap | Read | Update | Search | Seconds of 27 with read p99 over 50 ms | Worst second | Target |
|---|--:|--:|--:|--:|--:|---|
| 1 | 42; **66** | 66; **145** | 160; 266 | 21 | 1,073 | **Missed** |
| 2 | 45; 49.7 | 68; 75 | 150; 228 | 9 | 2,032 | Met over the interval, not in every second |
| 3 | 40; 46 | 59; 80 | 127; 212 | 5 | 64 | Met over the interval, not in every second |

The machines used 84 to 91% of their CPU at that rate without a cap. The cause of the two stalls of over 1 s is unknown.

### The loss of an incoming copy

The change "Count no loss for a move target before its cut-over" clears the loss of an incoming copy once the node's metadata has reached its horizon. Such a copy has never voted,
and at the horizon no other disk of the node can have applied the cut-over. One new case of `MoveTest` fails without the change, and another without the condition.

With it, the simulator's 1,331 tests passed, the mutations included, and so did 145,000 of the seeds 4,000,001 to 4,150,000, the four above included. The 2,500 from 4,047,501 and from 4,060,001
were stopped without a failure. It has not run on real processes.
