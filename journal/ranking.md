# Positions and ranking

## Problem

A phrase read every document that had its words ([the earlier decision](phrases.md)). Two common words took 5.3 s, and codes, dates, hyphenated names and all
Chinese, Japanese and Thai text are phrases. With such documents in the workload, 0.4.0 used 482 us per request instead of 106, and searches timed out. Hits had no useful order.

## Options for the index

From a prototype with 200,000 documents of 150 Zipfian words; thread CPU time on a busy machine.

| | No positions | **Positions** | Word pairs | A byte of the next word | Lucene 10 |
|---|--:|--:|--:|--:|--:|
| Indexing, us per document | 10.8 | 12.5 | 16.1 | 12.7 | 66 to 75 |
| Bytes per document | 180 | 426 | 280 | 383 | 362 |
| Phrase of two of the ten commonest words, ms | 282 | 12 | 232 | 4.6 | 13 to 16 |

Word pairs still load candidates, and the next-word byte overcounts by 10 to 113%. Lucene costs five times the indexing CPU, keeps deleted documents in its statistics, and does not overwrite its files.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Order of documents in a segment | Shard, partition, arrival. A partition is a range of every list, and a merge copies runs of bits | Key order: a merge sorts every list. Arrival alone: a partition's search reads whole lists |
| Positions | Absolute, with as many bits as the document's length needs: about one byte | LEB128 differences: by estimate 30% larger, and a merge must parse them |
| Buffer | The term numbers of each document. Postings are derived only while it is searched | A link to each term's previous occurrence: by estimate 3 ms of cache misses for a common word |
| Statistics | Counted over live postings for each query, and summed over all shards | Cached: a purged document would affect scores. Per shard: poor in small databases, and a bookmark would need 128 sets |
| Rounds | One. Workers rank with their own statistics, and the coordinator proves by a bound that no better row is missing | A first round for statistics: a second barrier for every query |
| Paging | The bookmark has the weights | Recomputing them: every write shifts all scores, which repeats and omits hits |
| Ties | Key order, from a 16-bit key prefix on the heap; the loop resolves the few equal prefixes | Reading keys from the segment: `*:*` would read 16 bytes for each document |
| Score of a phrase | The frequency of its rarest word, which is known before positions are read | The true frequency: its bound is too loose to skip any document |
| Exact count of a phrase | Up to 1,000 matches, as in Nouveau, or whenever it is cheap; `limit=0` and `sort` always | Always exact: a common phrase would read all its positions |
| Values for sorting and facets | Declared, typed fields in a column | Values as terms: a sort would cost the whole field, whatever the matches or the partition |
| Fuzzy terms | A bit-parallel automaton with no limit on expansions | The best 50 terms: dead terms, and those of other partitions, would displace live ones |

Block-max pruning was not built. A page's highest frequency and lowest length belong to different documents, so by calculation that bound never skips a page of a common word.
A stored best score would, but only for queries of one word.

## Query cost

One worker's share of 5M documents on three nodes of four workers: 416,000 documents of the clinical workload in 11 shards, as three segments and a buffer of 56,000.
`IndexBenchmark` with the load generator's documents, ten hits, cached files. Each cell is the mean of one run on 32 cores with a load average of 50 to 75, so ratios below 1.5 mean nothing.

| Query | First version, ms | With windows of scores, ms |
|---|--:|--:|
| A unique term | 0.02 | 0.01 |
| A uniformly chosen word; `AND` a Zipfian word | 0.07; 0.39 | 0.08; 0.29 |
| A code; a date; a hyphenated name | 3.2; 0.6; 0.6 | 1.5; 0.5; 0.5 |
| Two words of a note | 5.1 | 2.8 |
| A Chinese, Japanese, Thai word; two Arabic ones | 3.6, 4.8, 5.6; 0.8 | 2.5, 3.1, 3.5; 0.7 |
| **Two of the ten commonest words** | 24 | **6.9** |
| One of them; `*:*` | 18; 8.8 | 4.9; 2.2 |
| A prefix of three letters; two edits | 2.6; 134 | 1.6; 57 |

The second column also has read-ahead for dictionary scans, and half the budget for exact counts. A phrase's profile is flat: 30% for document numbers, 40% for positions and 30% for scores.
A fuzzy term scans all terms of the buffer while it holds the index's lock, and most blocks of each dictionary.

## Cost in the main workload

Three nodes of two workers on nine shared cores, 300,000 documents, closed loop, plain workload; us per request in one profile each. **Positions and ranking made this workload dearer:** the index code
took 8 us before, 16 in the first version, and about 12 now.

| Part | First version | Now | Change |
|---|--:|--:|---|
| Postings of searched buffers | 3.0 | 1.6 | The last postings are in the term's record; searches are no longer hedged early to copies that must first invert their buffer. Measured only together |
| Term table | 2.7 | 2.3 | None |
| Flushes | 3.1 | 1.7 | One branch-free loop for each page, and occurrences in term order |
| Searching | 2.7 | 3.2 | None for these queries. Counting a frequent word's live documents reads its whole list |
| Loading hits | 1.8 | 1.1 | None here; the store no longer decompressed them |

The median search of the closed loop fell from 870 ms to 120 to 160 once awaited index batches had their own work class.
With the clinical workload, the first version took 171 us per request and failed none, where 0.4.0 took 482.

## Size

A flushed segment has 500 bytes for each clinical document of 1.5 KB, and a merged one 465. Retained spare files added 70% in the run above.
By calculation the heap has about 15 bytes for each document, three more than before, plus the buffer of at most 96 MiB.

## Failures and wrong guesses

- Prefetching the tails of the buffer's posting lists, and removing their branch, gained nothing in the cluster (3.0 to 3.5 us). In a microbenchmark with warm caches, even the records showed no gain.
- Growing the term table on the loop was assumed to take 3 ms. Index tasks of 16 to 45 ms were then seen under overload. The table now grows on another thread, and queued batches yield; this was not measured again.
- Merging the words of a prefix into one list did not speed up a phrase whose prefix covers every word (3.6 s, then 3.9, for 100,000 buffered documents). Skipping matched documents followed, and was not measured.
- An inline executor on the future that searches share made it complete them recursively. With 20,000 waiting searches, some never finished.

## Not done

- A second round that loads only the merged hits. It would load 10 documents instead of 48 for ten hits on 12 workers, which matters for cold data, but adds a round trip to every search.
- Letter pairs as terms for Thai and kana, whose lists are long because they have few letters.
- A table of fields in each segment, instead of eight bytes in each term.
