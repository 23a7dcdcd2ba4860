# An oracle and a second engine check the searches

The engine was about to be replaced by one that skips most postings. The existing ranking test had 2,500 documents in one shard, and the `clinical` workload checks neither counts nor order, repeats slices of one text,
and lacks the classes in which 0.6.0 lost most to Lucene.

## The oracle

`SearchOracleTest` generates documents from their words, so it needs no tokenizer, and sends its searches through the HTTP routes of a simulated cluster, so it survived the rewrite of the engine unchanged.
It compares scores within 1e-5, and requires the exact order wherever two documents have the same length and frequencies. After a quarter of the searches it purges or rewrites the best hits and searches again.

It passed on the engine of 0.6.0. It failed at once for each of three mutations: a score bound lowered by a tenth, phrases without their positions, and the wrong value of an array in a descending sort.

## The search workload

`bench search` needs expected results for a million documents. A brute-force scan would read 150M words for each query. Lucene had to index the corpus for the comparison anyway, so it also supplies the counts, hits, facets and sort values.
It cannot check scores, which the oracle does.

Its first run in partitions found counts that were wrong by one, and a hit from another shard. A batch that had been analyzed on another thread could yield without the index's lock, and the terms of two documents were mixed:
a few among 300,000. `verify` reported them. The first guess, an off-by-one error at the edge of a partition's bitmap, was wrong.
**The oracle had not found this,** and still did not with smaller slices. The fix has a test of its own. Large runs with checked answers remain necessary.

## What it showed during the work

CPU in ms on 300,000 documents in one shard, on a busy machine, beside Lucene's for the same count. A search for a unique term took 0.32 and 0.34 ms, of which nearly all is the request.

| Class | With pairs and score bounds | With value columns and fuzzy seeks too | Lucene, in the second run |
|---|--:|--:|--:|
| `fuzzy_1` | 12.7 | 6.8 | 0.57 |
| `fuzzy_2` | 40 | 12.4 | 9.3 |
| `counts` | 14 | 7.2 | 1.0 |
| `ranges` | 16 | 7.8 | 1.2 |
| `sort` | 7.8 | 1.1 | 0.69 |
| `range` | 3.5 | 1.2 | 0.23 |
| `prefix_5` | 1.1 | 0.85 | 0.17 |
| `phrase` | 1.2 | 0.93 | 4.3 |

Lucene has a dictionary for each field, so a fuzzy name searches 20,000 words there, and the words of all fields here.
