# The batch path: what a load can save

## The problem

A load took about 140 µs of CPU for each copy of a document of 1.5 KB, against a target of 70. The plan was one proposal for each shard and batch, compressed once and handed to all indexes.
Its prototype took 39 to 47 µs, but without HTTP, votes, the id index and the pair terms that the text index has since gained. A cache of 65,536 decoded documents had saved 13 µs, and cost 14 in garbage collection.

A profile of one of three nodes (500,000 documents, 2 workers, heaps of 2 GB, a machine with a load average of 50):

| Part | % of CPU |
|---|--:|
| JIT compiler | 20 |
| Garbage collection | 10 |
| Flushes and merges of indexes | 9 |
| Reading documents back for the indexes, about three times each | 8 |
| Analysis, of which 4 for the field index | 7 |
| Inserting terms | 5 |
| Compression | 6 |
| Anti-entropy that overtook the proposals, for a fifth of the writes, without its compression | 3.5 |
| Proposals and their responses, without storing | about 4 |

The profile is flat. Proposals already share one call for 24 keys, so **a proposal for a whole shard could save at most 4%, and was not built.** It would need a second admission path for rules, holds, stamps and locks.
Nor would it make a batch atomic, because anti-entropy and read repair move single keys.

## Options for the indexes' reads

| Option | Result |
|---|---|
| [Offers between the feeders](shared-index-reads.md) alone | In a load the three indexes lose step, and each reads by itself |
| Retain every write, up to 32 MB for each worker | In the profile, reads fell from 6.4% to 3.9%, and garbage collection rose from 10% to 16%. Lagging indexes probably kept the budget full |
| **Retain only bulk writes, only while the indexes are within 2,048 writes, and start a batch in the writes' class after every 256** | **Built** |
| The same for single writes | They wait a second or more, so that one batch covers a hot document's updates. Their whole batches are 1.8% of the main workload on twelve machines, and their reads 2.5% on three nodes, which bounds the gain |

A document is found by its update sequence, so a purge needs to remove nothing. It leaves memory within two seconds.

**So the hand-over cannot lower the CPU of a `clinical` request by a fifth,** and single writes do not use it.

## Compression

A proposal carries the compressed record in place of the body. A peer decompresses it, applies the mutation as before, and stores the frame only if its own encoding of the result has the same bytes. So nothing is inferred from digests.
Sending both the body and the frame would have saved the decompression, for 2.6 times the bytes between nodes (calculated from the ratio of 0.6). The proposer still compresses on its event loop.

## Measurements

`bench/scripts/measure-transfer`, on an idle machine of 32 vCPUs (AMD EPYC): three nodes of 4 workers with heaps of 6 GB, `q=24`, compression on. One build with switches, three runs of each, including the JIT's warm-up.

| Load of 1M documents | Seconds | µs for each copy |
|---|---|---|
| Neither change | 23.0, 21.3, 21.3 | 159, 139, 138 |
| Compression once | 21.8, 22.2, 25.1 | 145, 141, 150 |
| Hand-over | 19.4, 19.9, 20.0 | 124, 128, 130 |
| Both | 19.2, 18.6, 20.8 | 124, 120, 131 |
| 100,000 documents: neither | 7.6, 7.4, 8.1 | 296, 304, 314 |
| 100,000 documents: both | 8.3, 8.4, 8.6 | 348, 325, 330 |

The host withheld the most CPU in the third run of "compression once" and of "both".

- The hand-over saves about 8%.
- **The runs resolve no gain from compressing once.** The profile promised 2%. It stays because it sends 40% fewer bytes (calculated).
- The small load became 9% slower. The cause was not determined: it is mostly warm-up, and the old path may end with deferred changes that are not counted.
- **The target of 70 µs is missed.** Flushes, analysis and insertion are the largest part that remains, and only one copy indexing for all would remove them. A [segment](segment-transfer.md) costs its source over a quarter of that.

A later build, with other changes to the posting format, took 141 to 147 µs in a run whose host withheld more CPU. It had no control, so it neither shows nor excludes a regression.

The field index fingerprinted names and values byte by byte, which was 3% of a load on twelve machines. It now takes eight bytes at a time, with a secret factor, because a public mixing function lets a client construct colliding words. All rows above include that.

## Refusals

One shed call, or an exhausted retry budget, failed a whole `_bulk_docs`, whose client then sent every document again. The window of 1,024 bulk edits already bounds their retries, so they now retry until the request's timeout.
The HTTP server still refuses new bulk requests while their class, or a higher one, is shed.

## JSON indexes

Each JSON index had Jackson decode the whole document into a string. The members are now found by a scan of the bytes, and only those that are needed are parsed. With indexes on absent fields, in single runs on a machine with a load average of 85:

| µs for each copy; seconds | One index | Twenty |
|---|---|---|
| Before, 100,000 documents | 46; 3.6 | 263; 14.6 |
| After | 28; 2.4 | 101; 7.9 |
| After, 400,000 documents | 18; 6.5 | 73; 19.9 |

On the idle machine, with 1M documents, one index took 15 µs and 2.0 to 2.2 s, and twenty 58 to 65 µs and 6.7 to 9.4 s.

Twenty now cost about four times one, so **a hundred in three times the time of one is still missed.** A further index takes 3 µs, of which 40% are its scan. One table of member offsets for all indexes of a batch is the next step.
