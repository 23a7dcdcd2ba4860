# Index format and speed

## Problem

Indexing was the largest cost of a write: 79 us per written document copy, including queries, or 34%
of all CPU. The roofline is 13 us and the target was 15. **The result is 17 to 23 us, or 12 to 14%,
so the target is missed.** The [second pass](#second-pass) cut indexes and
queries by another third.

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
  503s in the 20 s after it. The second pass added a throttle.
- With a size limit, the merge policy would have merged each flush into a segment of millions of
  documents. Segments above half the limit are now left alone.
- In the first engine, prefetching more cache lines per insertion gained nothing.

## Cost grows with size

At 2M documents the same measurement gave 33 and 43 us. Both runs included merges that the bulk load
had left, at 13 and 25 us; the rest was 21 and 18 us. No run was long enough to amortize merges, and
none had 20M copies per node. Renumbering and sorting postings is about half of a large merge.

## Second pass

The goal was to halve the CPU of indexes and queries. **It fell by 35%, so the goal is missed.** A later
return to a short deferral gives back an estimated 1.5% of all CPU.

Two clusters ran at the same time on one 8-core virtual machine: three nodes with one worker each,
1M documents, closed loop, one node profiled for 200 s. Shares are of that node's CPU. The second
build also has changes outside the indexes.

| Part | Before | After |
|---|---|---|
| Flushes, merges and erasure passes | 6.4% | 2.7% |
| Inserting | 3.8% | 3.1% |
| Tokenizing | 1.3% | 1.1% |
| Scanning and loading changes | 1.8% | 1.7% |
| Feeders, commits and bookkeeping | 2.8% | 2.0% |
| Searching | 1.9% | 1.5% |
| Routing, barriers, hits and the change feed | 2.7% | 2.7% |
| **Indexes and queries** | **20.7%, 34.7 us per request** | **14.8%, 22.7 us** |
| Anti-entropy rounds | 6.4% | 4.7% |
| All CPU per request | 167 us | 153 us |
| Query p50, p99 | 129, 614 ms | 98, 281 ms |

A merge or an erasure pass falls inside such a window or outside it, so the first row varied from 1.8%
to 6.1% between runs of the new code. The machine was slow: a tokenized word took 18 ns.

Each gain below is from one run per side, either of that part's share or of a microbenchmark.

| Change | Gain |
|---|---|
| First copies have their own text index, so a search reads a third of the postings | Searching 2.7% to 1.4%, with two workers |
| The tokenizer emits hash keys; collisions and full blocks get loops of their own | Inserting 4.0% to 3.1%, tokenizing 1.5% to 1.3% |
| Other copies defer 60 s or 8 MiB instead of 15 s or 2,048 changes | About 40% fewer documents indexed on them. Reverted to 10 s for [failovers](latency.md), after the table above was measured |
| A flush follows the posting chunks of 64 terms side by side | Reading a buffer 1.9 to 0.8 us per document |
| A merge looks up new numbers in one loop and drops the dead in another | 22 to 8 ns per posting, at 2.4M documents |
| A radix sort of postings instead of a two-level bitmap | Sorting and encoding 12 to 6 ns per posting |
| Barrier rounds cover only the awaited shards | Rounds 3.5% to 3.0% |
| Barriers prefer one peer, and rounds with changes are 30 ms apart; cached checkpoint and copy lookups | Rounds 4.7% to 3.7%, feeders 2.0% to 1.7%, barriers 0.5% to 0.3% |
| Equal barriers share one waiter | Barriers 0.5-0.7% to 0.3% |
| A conjunction skips eight bytes of postings at a time | None that a run at 1M documents shows |
| Other copies merge eight segments at a time | Not measured: two levels instead of three up to 4M documents |

### Why a query is slow at saturation

It is a chain of waits, each behind a full event loop queue of 5 to 8 ms, and it ends with the slowest
of all workers. With reads at 17 ms, a query took 110 ms: the quorum read of the design document
12 ms, the barrier 28 ms (the rest of one round and all of the next), and the index 26 ms (its turn, a
sync, a task to apply the batch), plus the messages. The design document is now read during the search,
an awaited batch starts in the current task, and only a hit that changed needs a final sync. The index
step fell to about 19 ms. The barrier stays, and the longer round interval trades some latency for CPU.

### Bulk loads

| First search after a load at full speed | Documents | Load | Answer |
|---|---|---|---|
| No throttle | 1.5M | 39,600/s | 503 after 16 s |
| Throttle | 1.5M | 31,100/s | 7.9 s |
| Also a hedge after 3 s instead of 500 ms, and half the backlog | 3M | 34,000/s | 5.6 s |
| Also background batches that yield, and finish one copy at a time | 3M | 33,600/s | 1.6 s |

The coordinator asks the copies, because its own indexes may hold no shard of the database. A delay in
the copies' write path would have slowed single writes too.

### Failures and wrong guesses

- Prefetching each slot in the loop that hashes it made insertion 50% slower. Only a loop of a few
  instructions keeps enough misses in flight.
- Huge pages for the word table changed nothing. Its misses are half of the insertion cost, and remain.
- The hedge made a slow search slower: the other copies had to index their deferred changes first, on
  the same loops.
- Two pacers that each took as long as they had waited would have raised each other to their limit.
- Tasks of 64 documents took 1 to 2 ms about 20 times a second per node, and 2 to 5 ms about once in
  two seconds. They now have 32; this was not measured again.

## Third pass

The goal was again to halve the share. **It is missed: the profile shows a gain of about 0.7 of 12.3 points, outside flushes and merges.**

Three nodes with two workers each on ten cores, 1M documents, closed loop, one node profiled for 46 s, one run per side. The host was busy.
Shares are of that node's CPU without the compiler. The second build also has changes outside the indexes.

| Part | Before | After | After, us per indexed document |
|---|--:|--:|--:|
| Flushes and merges | 5.6% | 5.9% | 3.8 for a flush, 3.7 for each merge (microbenchmark) |
| Inserting | 3.5% | 3.0% | 5.9 |
| Tokenizing | 1.5% | 1.5% | 2.9 |
| Scanning and loading changes | 1.5% | 1.5% | 2.9 |
| Feeders and waits | 1.8% | 1.5% | |
| Searching and loading hits | 1.8% | 1.9% | |
| Routing, barrier waiters and the change feed | 2.2% | 2.1% | |

In both windows every text index merged what the load had left. From the last column, the long-run share of the first row is about 4%.

| Change | Gain by itself |
|---|---|
| A slot holds the field hash instead of a number, so the insertion loops have no call; one probe is prefetched instead of three | Microbenchmark, two pairs: 7.8 and 5.9 to 3.7 and 4.7 us. Words of 17 to 20 bytes now take one more miss, 0.25% |
| The tokenizer finds the separators of 64 bytes at once, and keeps folded two-byte letters on its fast path | Microbenchmark: 3.8 and 3.3 to 2.5 us. The profile does not show it |
| The searches of one barrier share their wait for the index; queued batches run in a row | Together 0.3% |
| Stems enter the Bloom filter in groups | 3 to 5% of a flush or merge, after the table above |
| A new index skips the early erasure pass, which is for purges of unknown age | Saves one rewrite in its first six minutes, and nothing later. Not measured |
| A merge takes all waiting segments of similar size | Not measured |
| One scan loads the hits of all shards; changes are listed before they are classified | None in the profile |

Failures and wrong guesses:

- **Deferral coalesces less than assumed.** A node indexes 86% of the written documents, and a copy without searches about two thirds.
  A document has one write in flight, which flattens the key distribution. Deferring 60 s would save an estimated 1.8% of all CPU, at the known cost to failovers.
- Sorting postings by their leading bits in two passes, with an insertion pass for ties, gained nothing. Decoding bitmaps four bits at a time was 4% slower.
- Independent random reads cost about 10 ns each with or without huge pages, so a native word table was not built.

The profile is flat: no method has over 1%. The remaining designs each save about 1% of all CPU by estimate: concatenating merges,
buffers of 170,000 documents, and unsearchable buffers of term numbers for the copies without searches. [Searches on large indexes](search-at-scale.md) gained more.

## Not done

- **Searching pending documents directly**, so that first copies could coalesce updates too. Each
  revision must still be loaded and hashed, and each query must scan the pending ones. By estimate it
  saves under 1% of all CPU.
- **Merges that concatenate** instead of renumbering. They would cost about a quarter, but keep dead
  documents and multiply the key ranges that a search visits.
- **Postings keyed by a 64-bit hash.** A collision would be a wrong hit, and prefixes would need a
  second, erasable dictionary. With large buffers the dictionary is a small part of the cost.
- **A shared id index.** It costs little under writes, but `_all_docs` would scan once per worker.

## Kept from the first engine

- **Sorted terms.** The field is a suffix of the term, so one posting serves all query forms.
- **Documents in key order.** The first hits of a shard are its first postings, and a count is a
  population count. The id index numbers its documents in term order, which makes an offset one too.
- **Merge factor 4**, by reasoning only: a segment costs queries about what a level costs writes.
