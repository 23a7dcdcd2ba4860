# Rebuilds and moves by stored records

## The problem

Replacing a node with 21.7M documents took 363 s, against 19 s for its bytes at 1 GB/s. All shards advanced together, so seven of them had two copies for five to six minutes.
Adding three nodes to twelve took 640 s. The disks were idle, and so were 39% of the cores.

A profile of 0.6.0 (three nodes of 2 workers, 800,000 `clinical` documents of 1.5 KB) showed where a copy's 88 µs went:

| µs for each document | Target | Sources |
|---|--:|--:|
| Zstandard | 23.4 | 3.8 |
| Three indexes read the record back | 9.7 | |
| Analysis, index buffers, flushes and merges | 26.3 | |
| Key table, log, protocols, sockets | 15.5 | 11.0 |
| JIT and GC | 12.8 | 2.3 |

The target's loops ran 94% of the time, and one peer did 88% of the sources' work.

## Options

| Option | Result | Decision |
|---|---|---|
| Copy segment files, as ScyllaDB and Cassandra do | 1,820 to 2,350 MB/s in a prototype | No. A file holds other shards and purged bytes that no chain of the target would reach, and header checksums depend on the log |
| Stream stored records from a sequential scan | 1,610 to 1,860 MB/s; source 0.7 µs, target 1.4 | The payloads were kept, the scan was not |
| The same, decoded and compressed again | 250 to 270 MB/s | No |
| The same, written on the receiving thread | 830 to 930 MB/s | No |
| A cache of 65,536 decoded documents for the indexes | Saved 13 µs, and GC took 14 more | No |
| **Request records by key, within the ordinary round** | Below | **Built** |

The plan was a stream with its own cursor, for an empty copy. Reading the round's code changed that. A page already lists keys and digests in sequence order, after the purges, and the cursor rules for
incarnations, refetches and rules are attached to it. A request by key costs 16 B and a hash lookup for each record, and leaves all of those rules as they are. It also needs no notion of an empty copy:
the condition is that one key is unknown, so a transfer resumes after a crash without any state of its own. The source sorts the positions of a request, and joins reads that are at most 8 KiB apart.

The price is on uncached data: a worker's log is read once for each of its shards, gaps included. That was not measured.

## Safety conditions

A randomized model had six rules, of which three concern records: send only a current record, check the covers in the task that appends, and finish the rounds with both peers.
It had no crashes, rules or re-created ids. Following `CopyWriter.merge` line by line gave the others. Each has a mutation in `TransferMutations`, and all 18 are detected.

- **Selector rules are permanent,** so almost every real database has one, and "no rule" cannot be a condition. The plan trusted a finished `ViolationSweep`. But that sweep tests only the leaves that a peer has not pulled,
  so it does not prove that a stale copy has no match. The source instead decodes each record, and compares the digest after `RuleSet.mergeDocuments`. That is the definition of the invariant, and infers nothing.
  The sources then used 25 µs instead of 10 on 100,000 documents (one run, cold JIT).
- **The rule ids are not enough.** A source that has erased a plain selector has the same ids as a target that still has it. Both therefore compare the digest of ids, phases and kinds.
- **A record with covers takes the merge,** because a cover that is new to a copy needs a purge record.
- **Archives and pages are read from the record's header,** not from the tables, which lack them after damage.
- **Chunks have no flag.** The source omits a key if it holds any chunk with that prefix, and every key while it may have lost chunks.
- **Only a recovering copy takes records,** because a voting copy may have promised a content stamp.
- A check of the *target's* chunks was written and removed: without covers, the merge would only restart their timer.

Two tests first missed their mutation. A crashed source fails its calls at once, so only damage gives it a new incarnation while a response is in flight. And a completed round syncs the copy's state, which hid unsynced records from its peers anyway.

Before the change was merged, 3,000 seeds of the document workload, 400 of `--orders` and 2,000 of the new `--transfers` passed; 520 more passed on later commits. None found a defect.

## Order and sources

Two copies of a worker transfer at a time, so that one fills the log while the other compares a page. The others pull only purges, which keeps their erasure deadline and their checkpoints.
A copy is queued only while its steps succeed and mostly by records. Merges wait for round trips and need the former eight steps, and a failing copy must not block the rest.

With strict turns, the first peer supplies everything: the second lists the same keys one step later. A peer whose page had nothing new therefore keeps its turn. In the simulator the sources' request counts then differ by less than a third.

## The bottleneck moved to the indexes

With records, the loops of the target spent three quarters of their time on indexes, half of that in loading and decompressing 32 documents at a time. From 512 pending changes on, other threads now read, decode and analyze 256 documents,
and the loop inserts their terms in slices of 32. The loops' share of the process's samples fell from 41% to 21%. On a heavily loaded machine, in single runs on 300,000 and 500,000 documents, a rebuild with indexes went from 61 to 25 µs of wall time for each document.
The CPU time did not fall.

Holding the index's lock through the analysis, as for large documents, was rejected: the queries of the other copies in that index would wait for slices in the lowest work class.

That change caused two defects, both found within half an hour:

- **Wrong postings.** A small batch takes no lock, but the code for analyzed batches yielded after 12,288 terms. Another copy's batch then continued the unfinished document. A benchmark that checks its answers against Lucene found it, and `verify` reported it.
  No simulated test had, because simulated tasks take no time and random offload delays kept the copies apart. The regression test sets those delays to zero.
- **An order that never ended on a full disk.** The first order on a field started the field index's build even below the disk reserve. The slow build had lost the race against the order's covers; the fast one took 410 to 520 of 700 to 830 free KiB.
  Dropping a ready but stalled field index changed nothing, because only the audit does that, and the order never got so far. No build starts below the reserve any more.

## Measurements

`bench/scripts/measure-transfer`, on an idle machine of 32 vCPUs (AMD EPYC): three nodes of 4 workers on loopback, `q=24`, `clinical` documents of 1.5 KB, compressed and cached, without TLS or encryption.
0.6.0 and this release alternated three times. Times count from the moment at which the emptied node listens, shortly after its recovery starts. The load is an open loop of 8,000 requests/s through the other two nodes.
The raw copy sends a node's files over four loopback connections, and syncs each. It reached 550 MB/s on the log and 1,150 to 1,450 on the indexes, well below the prototype's copy, so it is a generous limit.

| Seconds, lowest to highest | 100,000: 0.6.0 | 0.7.0 | 1M: 0.6.0 | 0.7.0 | 1M under load: 0.6.0 | 0.7.0 |
|---|--:|--:|--:|--:|--:|--:|
| The first copy serves | 1.1-1.3 | 0.3-0.6 | 7.0-7.6 | 1.4-1.9 | 8.0-9.0 | 1.8-1.9 |
| Half of them serve | 1.2-1.4 | 0.4-0.7 | 7.2-7.8 | 2.4-2.9 | 8.3-9.1 | 3.2-3.3 |
| All serve | 1.2-1.4 | 0.4-0.7 | 7.5-8.0 | 3.4-3.8 | 8.5-9.6 | 4.1-4.9 |
| All indexes are ready | 2.6-3.0 | 1.7-1.9 | 15.4-16.2 | 5.9-6.1 | 19.2-21.7 | 6.9-7.0 |
| Raw copy of the log | 0.3 | 0.3 | 1.9-2.6 | 2.0-2.3 | | |
| Raw copy with the indexes | 0.4 | 0.4 | 2.4-3.2 | 2.6-2.9 | | |
| Target's CPU, µs for each document | 198-213 | 193-200 | 86-90 | 88-89 | 116-127 | 104-110 |
| Both sources' CPU | 33-43 | 10-14 | 18-20 | 8-14 | 47-56 | 25-30 |
| Read p99 of the worst second, ms | | | | | 10-22 | 14-17 |
| Read p99 of the median second | | | | | 6.7-6.9 | 8.1-9.5 |

No request failed, and no answer was wrong. No echo was recorded beside the latencies.

- All copies serve after 1.5 to 1.9 times the raw copy of the log. With the indexes the factor is 2.1 to 2.4, or 250 MB/s of JSON, so **the target of twice the raw copy and 600 MB/s is missed.**
- The target's CPU is unchanged. What records saved went into the larger text index of this release, whose indexing costs 1.5 to 1.65 times as much. The figures also include the reads that the indexes now share.
- The target used about 15 cores. **On a machine of 8, the rebuild with indexes is limited by CPU to about 11 s for each million,** until index segments are transferred.
- In single runs, the load of 1M documents took 22.6 s instead of 28.4, at 150 µs for each copy instead of 135. Adding a fourth node took 6.5 s instead of 15.7.
- Nothing ran at 20M documents, on uncached data, or between machines.

## Growth and free space

At 20M documents, a source of 0.6.0 fell to 0.5 GB of free space, and was still rewriting its log six minutes after the last move.

The first half **was not reproduced.** At 1M documents a source's files peaked 0.1% above their initial size, and 8% under writes on a loaded machine. The log reuses each segment that it has passed. The likely cause is the erasure pass of the shared indexes:
it starts a minute after the drop, and writes up to a quarter of an index before a commit releases the inputs. That is inferred from the code.

The slow rewrite was reproduced. Once the drop's pressure has passed, a rewrite had two or three steps of 128 KiB in flight, whatever the disk could do. It now adds steps while they are synced within 15 ms, and halves them otherwise.
In the simulator (160 MB, commits every 5 ms, 1,000 writes/s):

| Disk, MiB/s | Before: MB/s, median write in ms | Always 16 steps | Adaptive |
|--:|---|---|---|
| 1,000 | 72, 3.7 | 130, 3.9 | 130, 3.9 |
| 250 | 65, 4.7 | 114, 5.8 | 113, 5.3 |
| 100 | 51, 5.6 | 78, 14.8 | 62, 9.5 |
| 30 | 23, 11.2 | 28, 41.9 | 24, 11.5 |

On the real machine, a source's log shrank from 1,394 to 850 MB within about 5 s, against 7 s (single runs). A log of 4.7 GB would take 37 s (calculated), so its space is free before the indexes' pass starts.
A receipt still waits for that rewrite, and a later drop extends it by up to one pass.

## `verify --quick`

It reads each worker's log once with the scrubber's scan, shared by the copies of one run, and compares the keys' digests with the next copy. Only unequal keys are loaded. The planned tree of range digests was not needed:
24 B for each key are 2% of its record. On 1M documents it took 2.3 s including the command's start, and 2.0 µs for each copy, in one run. It does not check the index files.

The full `verify` is unchanged, and not sequential. In the same run it took 66 s, and 181 µs for each copy. An earlier profile of 0.6.0 had 44 µs with other settings, so the new audits of pairs and values need a profile.

## What followed

[Index segments](segment-transfer.md) are now transferred too, and [the batch path](batch-path.md) compresses a write once.
