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

## Release 0.6.0 and `1e72953f`

One node with one worker on six cores of a guest with 32 AMD EPYC vCPUs, beside two clusters on the other cores. Three alternating runs, with steal times from 0 to 12%. No answer was wrong. The values are medians of CPU in ms.

```sh
bin/measure-search CHECKOUT DATA_DIRECTORY --lucene-dir lucene --documents 500000 --warmup 12 --min-time 0.45 --queries 50
```

**The warm-up was too short.** The server's figures include its compiler: a unique term took 1.0 ms, against 0.33 in the runs above, and runs differ by up to a factor of three. Only large ratios mean anything.

| Class | 0.6.0 | `1e72953f` | Lucene, by default | Lucene, with the count of `1e72953f` |
|---|--:|--:|--:|--:|
| `unique` | 2.0 | 1.0 | 0.015 | 0.012 |
| `word` | 3.9 | 1.7 | 0.19 | 0.30 |
| `and` | 3.9 | 2.5 | 0.67 | 0.70 |
| `or` | 9.2 | 3.8 | 0.77 | 1.2 |
| `long_or` | 53 | 12 | 4.8 | 7.3 |
| `not` | 3.8 | 3.6 | 0.47 | 0.74 |
| `code` | 4.2 | 2.5 | 0.67 | 3.9 |
| `date` | 2.8 | 2.5 | 0.37 | 0.38 |
| `phrase` | 5.5 | 3.6 | 6.0 | 9.8 |
| `long_phrase` | 6.0 | 3.4 | 4.4 | 5.4 |
| `unspaced` | 5.6 | 6.3 | 3.2 | 4.1 |
| `prefix_3` | 4.6 | 3.5 | 0.34 | 0.96 |
| `prefix_5` | 3.3 | 2.5 | 0.12 | 0.31 |
| `fuzzy_1` | 17 | 7.3 | 0.38 | 1.2 |
| `fuzzy_2` | 51 | 25 | 2.5 | 17 |
| `field_filter` | 2.3 | 2.1 | 0.95 | 1.2 |
| `range_filter` | 6.5 | 3.1 | 0.80 | 0.95 |
| `range` | 6.6 | 2.3 | 0.18 | 0.19 |
| `sort` | 21 | 2.4 | 0.51 | 0.71 |
| `counts` | 20 | 7.2 | 1.6 | 1.5 |
| `ranges` | 38 | 12 | 2.8 | 2.7 |

The target of half of Lucene's time is not shown. Fuzzy terms and facets miss it by far more than the compiler explains. Part of that may be the documents that are still in the memory buffer, which Lucene's committed index lacks; that was not separated.
A run at 4M documents, with a warm-up of a minute on an idle machine, is still needed.
