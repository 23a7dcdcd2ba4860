# Index segments for a new copy

## The problem

After [record transfer](record-transfer.md), a rebuilt node still took 88 µs of CPU for each document of 1.5 KB, nearly all of it for indexes that two peers already had. It used 15 cores, so a machine of 8 was limited to about 11 s for each million documents.
A prototype on the former posting format had built text and field segments for 30 µs, rewritten them for 5.1, extracted one shard of three for 7.5, and copied them for 0.4.

## Options

| Option | Why not, or result |
|---|---|
| Copy the files, and replace the ordinals | A file holds other shards, and the terms of purged documents |
| The source lists keys and digests in the segment, and the target maps them and rewrites it if it has purged one | The first design. Purged terms reach the target's disk, and it needs a second format, a rewrite and a cancellation by audits |
| Segments of 32 MB, built in memory | Each reads the whole dictionary of its inputs. For inputs of 1M documents that is 22 passes for each shard (calculated) |
| A temporary file on the source | Needs free disk where growth has none, and its erasure |
| Ship terms instead of segments | The prototype saved 2.9 of 19.3 µs for text, with 1,477 B for each document |
| **The target lists keys, digests and its ordinals, and the source streams a merge of the matches** | **Built** |

The list costs 28 B and one hash lookup for each document. In exchange the stream is, byte for byte, a segment of the target, and holds only states that the target had during the transfer.
An import is then a long batch, and the existing rules of batches apply: a later change has a higher sequence, an erasure pass waits for the feeder, and an uncommitted file is erased at the next start.
Of the model's three rules for segments, "rewrite a segment with a purged document" and "an audit cancels transfers" were no longer needed. No code knows the posting format: it changed on the same day, and the transfer needed no change.

`SegmentBuilder` became resumable term by term, so a stream needs no blocked thread, which the simulator could not run. The source builds one chunk of 1 MiB ahead.

The import does not advance the index's position. The feeder scans the same changes afterwards, and skips those that the segment made live or that the analyzer excludes.
So there is no separate path for documents that the source lacked, had in a buffer or had changed, nor for a source that dies.

## Conditions

Each of these has a mutation in `SegmentMutations`, and all 11 are detected by the scripted tests. The random simulations were not run against the mutations.

- The digest alone is not enough on the source: its index may lag behind its copy, so the key's sequence must also be at or below the position of the snapshot.
- A merge gives its output the highest update sequence of its inputs, and a restart takes every document at or below it for current. So the target must remove its earlier states of the whole range before the segment becomes visible.
  The first test tried to provoke exactly that merge and missed its mutation, because the feeder removes the document a moment later. The test now uses a replaced state; **the race with the merge has no test of its own.**
- The partial file of a dropped copy belongs to no feeder any more, so erasure passes wait for it separately. That test also missed its mutation at first: the id index's transfer timed out at the same moment, and delayed the pass.
- A view's failure terms are not sent, because a timeout on the source says nothing about the target.
- An index that is rebuilt after damage imports nothing, since a wrong segment may have come from a peer.

210 seeds of `--transfers` and 200 of the document workload passed, on three commits. In the first 150, indexes imported segments on 636 copies. None found a defect.

## Measurements

`bench/scripts/measure-transfer`, on an idle machine of 32 vCPUs (AMD EPYC): three nodes of 4 workers with heaps of 6 GB, `q=24`, `clinical` documents of 1.5 KB, compressed and cached. One build with the transfer off and on, alternately, three times.

| Lowest to highest | 100,000: off | on | 1M: off | on |
|---|--:|--:|--:|--:|
| All copies serve, s | 0.4-0.8 | 0.4-0.5 | 3.4-4.0 | 3.0-3.5 |
| All indexes are ready, s | 1.8-1.9 | 1.3-1.5 | 5.2-5.5 | 5.3-5.6 |
| Target's CPU, µs for each document | 204-216 | 44-52 | 85-90 | 19-21 |
| Sources' CPU until all copies serve | 7-10 | 5-9 | 7 | 23-27 |
| Raw copy with the indexes, s | | 0.4 | 2.4-2.8 | 2.4-2.9 |

**The target's CPU fell to a quarter, and the time at 1M did not move.** A worker ran three imports at a time, each on one core of its source, and a feeder learned of new records only at its next poll, up to a second later.
It now runs six, and the first records wake it. The row of the sources omits their work after the last copy served; the script now includes it.

A later run had both changes, together with others to the posting format and heaps of 8 GB. The host withheld 0.5 to 1.6 cores.

| Three runs | 100,000 | 1M | 1M at 8,000 requests/s |
|---|--:|--:|--:|
| All copies serve, s | 0.6-0.9 | 3.2-3.5 | 4.4-5.5 |
| All indexes are ready, s | 1.3-1.7 | 4.4-4.5 | 5.5-8.0 |
| Raw copy with the indexes, s | 0.4 | 2.9-3.2 | |
| Target's CPU, µs for each document | 44-59 | 21-23 | 39-44 |
| Both sources' CPU, to the end | 219-232 | 45-48 | 78-100 |
| Read p99 of the worst second, ms | | | 53, 35, 15 |

- At 1M the time is 1.4 to 1.5 times the raw copy, or 340 MB/s. **600 MB/s is missed,** and the records alone take longer than that allows.
- **Much of the work moved to the sources:** all three nodes take 68 µs instead of 95. The prototype's 7.5 µs did not hold for segments with pair terms.
- **At 100,000 documents the total rose,** from about 215 to 275 µs. The sources had everything in buffers, which they flushed, and their compilers were cold.
- The worst second had been 14 to 17 ms with local indexing, in another run. The run with 53 ms also lost the most CPU to its host, and no echo was recorded, so the cause is open. The exports use up to three cores for each worker of a source.
- Nothing ran at 20M documents, on uncached data, or between machines.

## Many shards in one index

A source reads the whole dictionary of a segment for each shard in it. In a profile with 2 to 4 shards in an index, a third of the export was spent in skipping other shards' postings, so it now skips their pages. That gain was not measured by itself.

With 16 and 32 shards in an index (300,000 documents, single runs on a machine with a load average of 100), exporting everything took 93 µs on the target and 197 on the sources. Indexing on the target took 167 and 59.
So a source omits a segment in which the selection has less than a sixteenth of the documents. **At `q=128` on three nodes of 4 workers, the second set of each text index has 21 shards, and is not transferred.**
One export for all shards that a target's worker needs would remove that, but would delay each shard's index until the last one's records.

## Growth and free space

One run added a fourth node to three with 400,000 documents, 12 shards and 2 workers. The files of a source, in MB:

| Moment | Log | Indexes | Sum |
|---|--:|--:|--:|
| Start | 426 | 229 | 655 |
| The moves end, after 11 s | 410 | 315 | 725 |
| After the log's rewrite, at 18 s | 340 | 344 | 684 |
| Peak of the indexes' erasure pass, at 72 s | 340 | 422 | 762 |
| After it | 340 | 282 | 622 |

**A source still needs free disk, here 16% of its files,** so the guess about the erasure pass is now confirmed, and an export adds a cause: it flushes the buffers, which is bounded by their budget.
The pass writes its output before a commit releases the inputs, and starts a sixtieth of `erasure_deadline` after the drop. Neither was changed. Smaller rewrites with a commit after each would lower the peak of a small index,
but a large one already has those, and its peak is one segment for each of a worker's two merges. An earlier start would compete with the log's rewrite for the space that this frees.
