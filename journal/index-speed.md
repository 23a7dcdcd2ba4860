# Index format and speed

## Problem

Indexing was the largest cost of a write: 79 us per written document copy, including queries, or 34%
of all CPU. The roofline is 13 us and the target was 15. **The result is 17 to 23 us, or 12 to 14%,
so the target is missed.**

The first engine had one text index per copy. With 64 copies per worker, a buffer was flushed at a
few hundred documents. Its cost followed the number of distinct terms and files, not of postings,
and a query probed several segments in each of 128 shards.

## Method

Three nodes with two workers each and the load generator, on an 8-core virtual machine. Main
workload, closed loop, q=128, 500,000 documents, 30 s of warm-up, 20 s measured. The cost is the share
of one node's CPU samples (15 s) in the index and in `SearchEvaluator`, times the CPU of all nodes,
divided by three times the written documents. It includes the loads of documents and hits, but not
garbage collection, barriers or the routing of queries.

Each row is one run. The machine's speed drifted by up to 30%, and other work on the server
continued, so the share of all CPU is the steadier figure. A run covers only a few flushes.

## Changes, in order

| Change | us | Share | Flush, merge | Files | Insert | Tokenize | Load | Search | Read p99 |
|---|---|---|---|---|---|---|---|---|---|
| Start (ZGC) | 78.9 | 34.2% | 18.7 | 6.3 | 21.8 | 5.8 | 3.7 | 11.2 | 46 ms |
| 1 | 37.1 | 19.9% | 3.4 | 0.7 | 16.1 | 4.2 | 2.8 | 4.0 | 68 ms |
| 2 | 29.6 | 15.8% | 4.3 | 0.7 | 6.9 | 2.8 | 3.6 | 4.8 | 55 ms |
| 3, from here on G1 with huge pages | 25.3 | 16.1% | 3.2 | 0.6 | 6.9 | 3.2 | 2.7 | 3.7 | 51 ms |
| 4 | 20.1 | 14.0% | 2.7 | 0.5 | 5.3 | 2.7 | 2.4 | 3.0 | 47 ms |
| 5 | 16.7 | 13.7% | 2.4 | 0.4 | 4.6 | 2.2 | 1.1 | 2.3 | 27 ms |
| 6 | 19.7 | 12.3% | 3.3 | 0.8 | 5.2 | 2.1 | 1.4 | 2.4 | 34 ms |
| 6 with ZGC | 22.9 | 13.6% | 4.2 | 0.9 | 5.9 | 2.7 | 1.5 | 2.8 | 36 ms |

Changes in one row were measured together; the columns show where each one acts.

1. **One text index for all copies of a worker.** A flush has up to 60,000 documents, and a query
   probes each segment once. Documents stay in key order, so a shard is a range of numbers.
   Also: **searches prefer the first copy**, and the others index every 5 s, which coalesces updates
   of hot documents; and **purges commit in the store's log** while the segments are unchanged.
2. **A buffer slot is one cache line**, with the word and its last 16 postings, in place of three
   dependent accesses (table, record, postings). The tokenizer takes ASCII words of up to 16 bytes
   without a branch on their length.
3. **The first round of a search loads the probable first hits**, which saves most second rounds, and
   design documents are parsed once. Both act outside the measured code: the rest of the query path
   fell from 5.9 to 3.6 us, in the same run that changed the collector.
4. **A conjunction probes its later terms** for its few live candidates instead of decoding them. A
   search waits for its copies without futures. Posting pages grew from 16 to 128 KiB, because the
   bounds check of a cold page is a cache miss of its own.
5. **At most 64 documents between two polls for I/O**, and a batch interval of 15 s. The store's
   mapped reads arrived in the same run and explain most of the lower load cost.
6. Mapped segments, and a time share for backlogs. No gain in CPU is distinguishable from the drift.

## Failures and wrong guesses

- Sharing the buffer alone barely helped insertion (21.8 to 16.1 us, with fewer documents indexed).
  The guess that frequent words would stay in the CPU cache was wrong.
- Deferring batches raised read p99 from 46 to 68 ms. The event loop runs every queued task before it
  polls, so splitting work into tasks does not yield. Only a timer does.
- A fixed limit per poll let a bulk load of 2M documents outrun the index, and searches got 503 for
  30 s afterwards. Now a backlog gets as much time as other work, and waits only for the sync of its
  own changes. The load fell from 79,000 to 56,000 documents per second, and there were still a few
  503s in the 20 s after it. A load at full speed is not throttled to the speed of the index.
- With a size limit, the merge policy would have merged each flush into a segment of millions of
  documents. Segments above half the limit are now left alone.
- In the first engine, prefetching more cache lines per insertion gained nothing.

## Cost grows with size

At 2M documents the same measurement gave 33 and 43 us. Both runs included merges that the bulk load
had left, at 13 and 25 us; the rest was 21 and 18 us. No run was long enough to amortize merges, and
none had 20M copies per node. Renumbering and sorting postings is about half of a large merge.

## Not done

- **Postings keyed by a 64-bit hash.** A collision would be a wrong hit, and prefixes would need a
  second, erasable dictionary. With large buffers the dictionary is a small part of the cost.
- **Keys straight from the tokenizer.** `computeKeys` reads back what the tokenizer wrote; about 1 us.
- **Skip lists or separate indexes for first copies.** A query reads the postings of all the
  worker's copies, although it searches about a third of them.
- **A shared id index.** It costs little under writes, but `_all_docs` would scan once per worker.

## Kept from the first engine

- **Sorted terms.** The field is a suffix of the term, so one posting serves all query forms.
- **Documents in key order.** The first hits of a shard are its first postings, and a count is a
  population count. The id index numbers its documents in term order, which makes an offset one too.
- **Merge factor 4**, by reasoning only: a segment costs queries about what a level costs writes.
