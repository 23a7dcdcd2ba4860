# Value columns for sorts, ranges and facets

## Problem

A segment stored the `value_fields` of each document as one row. A sort, a range and a facet decoded the row of every match, so a frequent word sorted by a field took 80 ms on 4M documents, 137 times as long as in Lucene.
A prototype gained 32x from a fixed-width column, and 9x more from a permutation in value order.

## Options

| Option | Verdict |
|---|---|
| Values as terms of the dictionary | Merges come for free, but a wide range of unique values visits one term for each document, and a descending sort must read the terms backward |
| A column of the values themselves | Strings have no fixed width, and their first eight bytes do not tell two timestamps of a month apart |
| **A dictionary, a permutation and a column of ranks** | Chosen. Numbers and strings share one code path, and only the hits need their bytes |
| Removing the rows | It saves 44 B in the example below, but a hit would take two reads for each field, and the column would need a variable width |

A merge treats each value as a term whose postings are its documents, so `TermMerger` merges the dictionaries and drops the values that no live document has. The column is filled on the way.
It has as many slots as more than 1/64 of the documents need, at most 8. The other documents have a marker, and use their rows, so one long array does not widen the column.

A sort walks a prefix of the permutation that should hold two pages, and extends it to the end of the last tie. If that would cost more than the ranks of all matches, it reads those.
In a conjunction a range comes last, and likewise reads the cheaper structure. So ranges are now exact sets in segments.

Audits did not cover values at all. They now compare the rows with the documents, and both new structures with the rows.

## Measurements

The method and its noise are those of [pair terms](pair-terms.md#measurements). The fields are a number, a date and an array of three codes with 26,000 distinct values. Words are Zipfian. Both versions returned the same hits.

| ms of CPU | 1M of 1.5 KB: 0.6.0 | Columns | 2M of 400 B: 0.6.0 | Columns, two runs |
|---|--:|--:|--:|--:|
| A word, sorted by the number | 25 | 0.95 | 42 | 1.4, 1.4 |
| All documents, sorted | 71 | 1.5 | 181 | 1.7, 3.6 |
| A range of up to a tenth of the numbers | 4.4 | 1.3 | 9.4 | 2.3, 3.6 |
| A word and a range of dates | 5.6 | 2.4 | 7.1 | 3.2, 3.4 |
| A word, with counts of the codes | 145 | 36 | 188 | 54, 46 |

The structures take 23 B for these five values of a document, and 9% of the time of writing segments.

## Wrong guesses and misses

- **The buffer dominates a sort.** Its 40,000 rows took about two thirds of the time, at some 30 ns each, so the target of 0.25 ms is missed. A descending sort visits them from the end, because times rise with the arrival. Ranks in the buffer would be the next step.
- **Range facets first built a set for each range,** and buffered rows took two array comparisons for each. `bench search` showed 100 ns for each match, six times Lucene's. They now take one pass. That change was not timed by itself.
- **A tie is read whole,** because the document key orders it. A sort by a field with two values reads the ranks of half of the matches.
