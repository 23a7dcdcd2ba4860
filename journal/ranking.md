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
