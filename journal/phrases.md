# Phrases

[Positions](ranking.md) have since replaced this design.

## Problem

A term of several words was their conjunction. `born:2001-03-04` also found `2001-04-03`, and
`code:J45.909` found a document with `J45.2` and `E11.909`.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Cost |
|---|---|
| Positions in postings | An entry for each occurrence. A buffer slot no longer fits one cache line, and every index needs a rebuild |
| A term for each pair of adjacent words | Mostly distinct terms, the expensive kind. Inexact from three words on; a rebuild |
| Decide on the stored documents | A load for each document that has all words; none for indexing, and no format change |

Postings give two bounds. The lower replaces each phrase by nothing, the upper by the conjunction of
its words, and `NOT` swaps them. Only documents between the bounds are loaded. They are held as
bitmaps of ordinals, which no erasure pass releases meanwhile, and are tokenized in steps of about
1,000 words.

## Measurements

Three nodes with two workers, 20,000 cached documents of 1.5 KB, 40 requests each, on 32 cores with a
load average above 50. The phrase counts equal those of the generated data.

| Query | Hits | Median |
|---|---|---|
| `code:J45 AND code:909` | 20,000 | 12 ms |
| `code:J45.909` | 9,956 | 58 ms |
| `born:(2001 AND 03 AND 04)` | 279 | 9 ms |
| `born:2001-03-04` | 137 | 14 ms |

The cost is linear in the candidates, so a phrase of common words in a very large database gets the
50 s timeout. Cold documents were not measured.

## Selectors

CouchDB compares `_id` as an Erlang term, in which a string follows every other type. After that fix,
3,215 generated selectors were sent to CouchDB 3.3.1 and to PurgeDB. Apart from CouchDB's own 500s, 23 differ,
and were left: 17 have an empty operand, and 6 distinguish `1` from `1.0` in `$all`.
