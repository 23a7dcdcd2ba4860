# The indexes' heap, disk and device writes

**Problem.** The indexes took about 40 of a document's 89 B of heap, against a target of 48 in all. By calculation, the erasure pass of a text index with 20M documents
writes 9 bytes for each client byte at 2,000 writes/s, half of them zeros.

## Heap

Bytes for each live document in segments and location tables, without buffers, as the index accounts for them. One worker had 416,000 `clinical` documents in 11 shards.

| State | Text index, before | After | Id index, before | After |
|---|--:|--:|--:|--:|
| Five segments, after 600,000 updates | 32.7 | 17.4 | 8.7 | 4.3 |
| One segment, after an erasure pass | 19.8 | 10.9 | 8.7 | 4.5 |

- Ordinals and the block index are bit-packed, and a location takes three bytes while its page allows it. On the same files, that alone gave 22.6 in the first row.
- A Bloom filter was sized for the stems of all inputs of a merge. It is now halved if 8 bits for each stem remain, and limited to 3.5 B for each document instead of 7.
  An index with many unique words therefore reads more blocks for absent ones.

Shards above a million documents gain less: their ordinals need more bits, and their locations four bytes. The field index has the structures of a text index, and was not measured.
The target remains out of reach, because the [store's tables](key-table-size.md) need nearly all of it.

Rejected by reasoning: ordinals on disk cost a read for each hit. Segments in ordinal order need no location table, but a partition would no longer be a range.

## Disk

Only audits read a segment's keys, so it now stores 4 bytes of each instead of 16, and an index in term order omits its redundant postings. In the first state above,
the id index fell from 27 to 11 B for each document, and the text index from 656 to 635. A third of the latter is replaced documents, until the next merge or pass.

## Device writes

| Option | Verdict |
|---|---|
| **Keep about four segments in a text index above 1M documents, and write each over the file of the previous one** | A pass over 3M documents of 170 B wrote 480 MB instead of 615; about 170 of each were the id indexes. It took 8 s instead of 5, because it waits for commits. An order also rewrites less. The cost to searches was not measured |
| Encrypt each file, and overwrite only its key | Not built. It saves all zeros and spare files, but every read decrypts, and a scan of the files no longer proves an erasure |
| Fewer spare files | Not built. They hold the space that the next flushes need anyway, and each one dropped is zeroed |
