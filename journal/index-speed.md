# Index format and speed

## Problem

Indexing is the largest cost of a write. The budget was 10 us per 1.5 KB document and 2 to 3 us per
shard for a rare term. **Both are missed.** All figures come from `IndexBenchmark` (1M documents, 32
copies) on a machine with a load average of 26 to 48 on 32 vCPUs. A cached store read took 6 us
there, against 2.6 to 3 us in earlier component measurements, so the load explains about a factor of
two, not the whole gap. No run on an idle machine exists yet.

## Design choices, by reasoning only

- **Sorted terms, not hashes.** A 64-bit hash per term is cheaper (the prototype cost 13 us), but
  cannot answer prefixes. The field is a suffix of the term, so one posting serves all query forms.
- **Documents in key order.** The first hits of a segment are then its first postings, and a count
  is a population count of two bitmaps. The price is renumbering and sorting postings in each merge.
  The id index numbers its documents in term order instead, which makes an offset a population count.
- **Contiguous postings in the buffer.** Linked lists would cost a cache miss per posting at query time.
- **Merge factor 4.** A segment costs a query about as much CPU, at 1,600 queries per second, as
  another merge level costs the writes.

## Profile, us of CPU per document

| Step | Build | Updates under queries |
|---|---|---|
| Load from the store | 7 (both indexes) | not separated |
| Tokenize | 5 | 4 |
| Insert into the buffer | 16 | 21 |
| Flush and merge | 19 | not separated |
| Compilation, over a 10 s run | 9 | not separated |
| Whole process, without the profiler | 52 to 54 | 89, against 36 without indexes |

Reading from the page cache is 48% of query time, at about 2 us per call.

## Tried

| Change | Result |
|---|---|
| Prefetch the second table slot's record and both cache lines of a record on insertion, and 64 records ahead in a flush | Build 52.3 and 52.7 us against 53.1 and 52.3, alternated. No gain; reverted. The guess that unoverlapped cache misses dominate was wrong or incomplete |
| G1 with transparent huge pages instead of ZGC | Build 49.7 us in one run; a tie |
| Eight-byte separator prefixes for the block search | Rare word 14.3 to 9.7 us and rank 1,000 word 37 to 23 us per shard, in separate runs with different load and 5.3 against 4.6 segments. Kept; its own share is uncertain |

## Not tried

- Memory-mapped segments would remove the system call per segment, the largest query cost.
- A larger buffer budget. A buffer of under 1,000 documents adds a new term for about every fourth
  word, and the cost of insertion, flush and first merge follows the number of terms.
- One term dictionary per worker, with integer term ids in the buffers. Frequent words would stay in
  the CPU cache for all copies, and a flush would sort integers.
- Sharing one load between the two indexes of a copy when a document is created.
