# Compaction of any segment

**Problem.** Compaction in log order copies every unchanged document in each cycle. The target of 1.3 disk bytes for each JSON byte needs a log of about
1.35 times its live bytes instead of 1.78, where that order copies over three records for each update. The order had two reasons: replay needs every
record that supersedes a retained one, and the eraser follows links through every earlier record of a key.

## Options

| Option | Assessment |
|---|---|
| Delete a segment, and repair the links | A link is in an immutable header, and a released key has no later record that supersedes its old ones |
| Separate logs for new and copied records | Replay, snapshots and erasure all rely on one order |
| Replace a segment by its headers, and wipe its file | The wipe doubles the bytes written, which cancels the gain |
| **Replace it by its headers, and reuse its file** | A stripped segment equals one whose payloads are erased, which all readers already handle. Each replaced file needs its own `OverwriteFence` |

## Policy

A model in C had 300,000 equal records, Zipfian updates with 9% uniform ones, and headers of 5%. Cells are copied records for each update. Header files and their erasure add 0.1 to 0.2.

| Log / live bytes; padding for each update | Log order | Most obsolete bytes, in bursts | Weighted by the root of the age, in bursts |
|---|--:|--:|--:|
| 1.65; 0.1 | 1.20 | 0.86 | 0.72 |
| 1.65; 0.9 | 2.38 | 1.24 | 0.97 |
| 1.3; 0.3 | 3.36 | 1.83 | 1.56 |
| 1.3; 0.9 | 5.30 | 2.10 | 1.83 |
| 1.2; 0.3 | 5.06 | 2.53 | 2.27 |
| 1.3; 0.3, uniform keys | 2.31 | 2.20 | 2.22 |

**Wrong guess.** Selection alone gains nothing: without bursts, both policies equalled log order. Copies and new records then share each segment, so the oldest
segment is always the emptiest. The bursts above have four segments of 1/128 of the live bytes; sixteen gain another 6%. Segments therefore became 1/64 of the log instead of 1/32,
which also halves the ready space.

## Result

`StoreBenchmark` with 100,000 keys and 8,000 skewed updates/s, one run each on a busy machine. Values are those of the last four of 14 phases.

| | Disk / live bytes | Bytes appended for each update |
|---|--:|--:|
| Uncompressed, log order | 1.89 | 4,480 to 4,590 |
| Uncompressed, selective | 1.83 to 1.85 | 3,700 to 3,950 |
| Compressed, log order | 1.89 | 3,140 to 3,220 |
| Compressed, selective, start ratio 1.35 | 1.43 | 4,830 to 4,970 |

That is less than the model's gain. The probable cause is that rounds of 1 MiB wait for several syncs each, so the bursts were not much faster than the updates.
CPU for each update was equal in the first pair, and 22% higher in the second.

In [`cold`](cold-data.md#one-million-documents) on 1M documents, a node's files shrank from 2,620-2,710 to 2,190-2,200 MB, and the device's writes rose from 68-75 to 72-87 MB/s.
Those builds also differ in their indexes and commit interval. On 400,000 documents the stores alone shrank from 722 to 535 and 557 MiB.
So the gain was spent on space. Log order at 1.35 was only modelled.

## Costs

- Headers stay up to 20 times as long as bodies did, if nearly all updates go to a few documents. The eraser would read them all before it reaches a document's first body.
  Compaction therefore returns to log order once the log's positions exceed three times its size. A chain is then up to about five times as long as before, but
  its stripped records need no write. With 600,000 cached documents and 1.8M updates of 65 of them, the erasure of the one with half of the updates
  took 2.6 s instead of 3.7 s, and an update appended 4,017 bytes instead of 5,633 (one run each). An uncached chain was not measured; its reads now fetch 128 KiB backward.
- Replay without a snapshot, the scrubber and `_compact` also read those headers.
