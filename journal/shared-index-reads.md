# One read of a record for all indexes

Pair terms raise the cost of indexing, and the plan was to pay for them with the reads: the id, text and field indexes each read and decompressed a change by themselves.
Each new index also scanned its copies by itself, and builds took turns, so none finished early.

## What the reads cost

A profile of two of three nodes, on 250,000 `clinical` documents without compression, on a machine with a load average of 150. It had pair terms and score bounds, but not this change.

| Part | % of CPU |
|---|--:|
| Flushes and merges | 4.2 |
| Adding terms to buffers | 3.7 |
| **Loading documents for indexes** | **2.5** |
| Analysis for the field index | 2.4 |
| Analysis for the text index | 1.5 |

**The plan's guess was wrong:** sharing can save at most two thirds of 2.5% of a request. The first copy's text index follows the searches and finds most documents in the cache, the id index loads only new documents,
and a node compresses only once its logs exceed half of its memory. The gain is in builds.

## Options

| Option | Why not, or result |
|---|---|
| The writer hands each document to the indexes | Loses the deferral, which indexes a hot document once for many updates. Documents would wait for up to 10 s, and each purge would have to find them |
| One feeder for all indexes of a copy | A build, a view or a stalled index would hold back the others |
| **The feeder that reads a background batch offers it to the others** | Kept |

Each index still scans the copy's changes itself, and takes a document from the offer only by the update sequence that its own scan yields. A purge or an update gives the key a new sequence,
so nothing has to be removed from an offer, and no index can take a purged state. An offer lasts until the receiver's next batch, and a poll discards it after a second.
Batches that a query waits for are not offered, because the field index would then index every update of a hot document. Views take no part.

## What failed

`SharedReadTest` counts the bytes that a simulated disk delivers. One scan is 0.64 MB.

| Version | Test | Scans |
|---|---|--:|
| No sharing | 20 builds | 20 |
| A build waits for any build that is ahead of it | 20 builds | 10 to 16 |
| One build leads to its end, and then the one furthest behind | 20 builds | At most 2.5 |
| No sharing | The backlog of 5 ready indexes | 5.1 |
| The offer follows the read | The same | 4.1 |
| The offer precedes the read | The same | 2.0 |
| A feeder also waits until the others have taken the previous batch | The same | At most 1.5 |

Feeders that lose step by one batch never meet again before the end, so every window in which two could read the same changes had to be closed.
Indexes that open at different times after a restart still replay their changes separately.

## Result

One node with one worker and four processors, compression on, 300,000 `clinical` documents in 8 shards, and JSON indexes on absent fields. Three alternating runs, on a machine with a load average of 60 to 170.

| | Without sharing | With it |
|---|---|---|
| One new index, CPU s | 5.7, 7.4, 6.9 | 7.0, 7.0, 6.7 |
| Twenty new indexes, CPU s | 120, 139, 136 | 94, 94, 97 |
| The same, elapsed s | 48, 62, 30 | 34, 23, 14 |
| Load, µs of CPU for each document | 183, 246, 238 | 245, 227, 222 |

The runs resolve no gain for a load. **The target of a hundred indexes in three times the time of one is missed:** twenty take 9 to 12 times as long.
In a profile of those builds, reads and decompression were 15%, and `JsonAnalyzer` 64%, because each index parses the document again:

- 21% was contention for Jackson's shared pool of buffers. With a pool for each thread, twenty indexes on 200,000 documents took 64 s of CPU instead of 86 (one run each; the latter under the profiler).
- 20% is Jackson decoding the whole document into a `String`, which it does when names are not canonicalized. A scan of the bytes for the needed members, once for all indexes of a batch, is the next step.

## CPU per request

Release 0.6.0 and `1e72953f`, which also has the new search engine and encrypts its files, ran alternately. Each workload had three nodes of 2 workers and its generator on 13 of 32 AMD EPYC vCPUs, and both ran at once. No request failed, and no answer was wrong.

```sh
WORKLOAD=clinical DOCUMENTS=500000 WORKERS=2 CONNECTIONS=1024 bin/measure-workload CHECKOUT OUTPUT_DIRECTORY closed:closed:25:12
```

| µs for each request (steal time, %) | 0.6.0 | `1e72953f` |
|---|---|---|
| `plain` | 202 (11), 143 (2), 169 (8) | 215 (9), 172 (2), 158 (0) |
| `clinical` | 229 (12), 170 (4), 186 (8) | 221 (10), 163 (0), 179 (0) |

**A fifth less for `clinical` is missed:** the medians differ by 4%. No more for `plain` is not shown: its median rose by 2%, and by 7 and 20% in the two pairs with similar steal time.
The runs of 0.6.0 had more steal time, which favors the new version. With 500,000 documents, searches are a smaller part of a request than with the target's million.
