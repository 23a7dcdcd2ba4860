# Pair terms and the segment version

## Problem

On a node with 20M documents a search of `clinical` took 17 ms of CPU, and phrases held 86% of that: dates, codes, surnames, two words of a note, and every word of a script without spaces.
Each document with all words of a phrase had to be verified by its positions.

An in-memory prototype on 4M documents found the following, with a count limit of 15. Lucene with the same pairs took 0.85 ms instead of 5.0 for the mix.

| Pairs | Gain alone | Gain beside score bounds | Bytes for each document |
|---|--:|--:|--:|
| Of words that are each in 1% of the documents | 1.5x | 1.9x | 79 |
| In short values | 1.1x | 1.5x | 15 |
| Of letters in scripts without spaces | 1.1x | 1.5x | 96 |
| All, with the phrase weight of 0.6.0 | | 2.0x | 190, and about 35 for their terms |

It classified the words once, from a sample. The product has no sample, merges segments, and must keep no list of words that outlives a purge.

## Which pairs exist

Only the chosen rule was built. The others were rejected by calculation, for 155 Zipfian words in a document.

| Rule | Verdict |
|---|---|
| Both words are in 1% of the documents | 1.2M distinct pairs, mostly of two rare words, which are cheap to verify anyway. A word in 0.9% beside one in all documents is expensive, and has no pair |
| The product of the words' shares of the field's tokens | It ignores that a share of the documents ends at 1, so the middle of the boundary has 25 times the candidates of its ends. Worse, a flush of one large document gives every word a low share, and a merge cannot raise it |
| **The product of their shares of the documents** | Chosen. The candidates of a phrase are proportional to it. The same number of postings needs a sixth of the distinct pairs |
| All pairs, hashed into buckets | About 340 B for each document, and no phrase is exact |

A word's *level* is that share in steps of √2, and two words are paired if their levels add up to 20. A short field adds a *bonus*, by its words for each document, so short values need no class of their own.
Letters of scripts without spaces have at least level 10. They cluster in the documents of one language, so their product underestimates their candidates tenfold.

## Merges

| Option | Verdict |
|---|---|
| **The lowest level among the inputs, and no more than the merged share gives** | Chosen. The rule is monotonic, so every pair that qualifies afterwards was complete in each input |
| Derive the pairs again from positions | It needs the documents' words in order: 340 MB for a million documents |
| List the documents that lack a word's pairs | No word would lose its level, but almost no phrase would be one exact list |

The minimum over many flushes is biased downward, so a level comes from an upper confidence bound, `c + 2√c + 2` for `c` documents. A small flush thus pairs nearly everything, and its merge drops the surplus.

**What remains:** if one large flush has a word rarely and the others often, as in a load that is sorted by language, the merged segment has few pairs of that word until the index is rebuilt. Results stay exact.

## Format

A pair term is a marker and the numbers of its two words, 7 bytes that sort after all words. A word's number and level are in its dictionary entry, so no other structure names a word, and a rewrite that drops a word drops its pairs.
Numbers follow the term order, so one pass merges the words and then their renumbered pairs. Pairs stay out of the Bloom filter.

A posting stores the lower frequency of the two words, which is what a phrase counts. A match also counts in other fields that have all its words, so `PhrasePlan` takes frequencies from the pairs only where that concerns no document.
If the inner words of a longer phrase occur once in a document, its pairs prove the match without positions. That covers most dates.

An audit reads each segment's levels, derives the pairs of each stored document, and adds them to its fingerprint.
Pairs refer to document numbers, not to ordinals, so a segment that is rewritten with other ordinals keeps them.

## The segment version

Text segments have version 7. The plan was one new version for all indexes, but those in term order did not change, and keep version 5. So an upgrade from 0.6.0 rebuilds no id index, JSON index or view, and `_all_docs` is unaffected.
The field index of erasure orders has text segments. While it is rebuilt, orders scan the copy, and their audit of it waits. The old files are erased when the rebuild starts, so no purged term stays longer.
0.6.0 treats version 7 as damage, and rebuilds too. The readers of versions 2 to 4 and 6 are deleted.

## Measurements

One worker's indexes on a real store, without HTTP: four shards, the `clinical` generator, the best 10 hits, and a count limit of 10. Times are the CPU of the process without its compiler.
**The machine was oversubscribed up to five times, and equal runs differed by up to 30%.** Bytes are exact. The thresholds were calculated for this generator's distribution; `bench search` has other text.

1M documents of 1.5 KB, of which 40,000 are buffered. Searches are in ms:

| Variant | Segment bytes | Indexing, µs | Code | Date | Surname | Two words | Chinese | Japanese | Thai | Common phrase | Mix |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 438 | 45 | 1.8 | 1.2 | 0.62 | 3.6 | 3.4 | 4.2 | 4.8 | 10.3 | 1.25 |
| Score bounds and bitmaps, without pairs | 472 | 52 | 0.58 | 0.83 | 0.31 | 4.3 | 3.5 | 7.2 | 7.4 | 8.7 | 1.20 |
| **With pairs** | 681 | 74 | 0.28 | 0.26 | 0.21 | 1.3 | 1.2 | 2.6 | 3.9 | 1.1 | 0.49 |
| The same, a second run* | 681 | 76 | 0.31 | 0.29 | 0.18 | 1.6 | 1.3 | 2.8 | 4.2 | 1.4 | 0.55 |
| Letters as ordinary words* | 614 | 71 | 0.40 | 0.43 | 0.19 | 1.5 | 2.0 | 5.3 | 6.4 | 1.1 | 0.70 |
| No bonus for short fields* | 669 | 76 | 0.64 | 0.53 | 0.30 | 1.5 | 1.3 | 2.8 | 4.4 | 1.0 | 0.61 |
| Four times the threshold* | 651 | 73 | 0.27 | 0.28 | 0.19 | 2.0 | 1.1 | 2.7 | 4.3 | 0.68 | 0.57 |
| A quarter of the threshold* | 717 | 84 | 0.30 | 0.36 | 0.13 | 0.70 | 1.4 | 3.0 | 3.6 | 0.86 | 0.42 |

The first three rows returned the same ids and scores for 6,000 queries. The builds marked * had a race between batches, since fixed, that gave some documents the terms of others, so their hits differed.

Pairs alone, before the score bounds existed, took the mix from 0.98 to 0.69 ms, at 635 B and 52 µs instead of 41. The two ideas multiply: each gains little without the other.

2M documents of 400 B:

| Variant | Segment bytes | With spare files | Indexing, µs | Date | Two words | Thai | Common phrase |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 138 | 257 | 19 | 1.5 | 2.0 | 3.7 | 6.6 |
| Without pairs | 152 | 261 | 19 | 1.4 | 2.0 | 3.5 | 6.7 |
| **With pairs** | 210 | 400 | 29 | 0.70 | 0.76 | 3.6 | 0.67 |
| Eight times the threshold | 198 | 370 | 24 | 0.62 | 0.90 | 1.9 | 0.45 |

The mix took 0.99 ms in 0.6.0, and 0.49 with pairs. 21.7M such documents need 1.6 GB more, and up to 3.1 GB with spare files, beside the 17 to 20 GB of 0.6.0 (calculated).

## Wrong guesses and misses

- **Indexing** was estimated at 8 µs more, and takes 11 to 22 more. The derivation is about a tenth of the time of writing segments; the rest is the additional postings, in the flush and in every merge.
- **A lower threshold** halves the phrases of two words for 36 B. It was not taken, because the index already exceeds its budget of 225 B more.
- **Long phrases of letters still read positions,** because their inner letters repeat in a document. Verification is 41% of the phrase-heavy profile, and `preadv2` a quarter.
- **Omitting pairs in the copies that are rarely searched** would save two thirds of the cost in a cluster of three nodes. But a flush cannot know whether searches will come, and a merge never regains a pair.
- **A full `verify` had become four times slower,** through a [quadratic array growth](verify.md#a-regression) in `PairAudit`.
