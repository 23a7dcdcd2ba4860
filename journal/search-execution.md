# Score bounds, bitmaps and the execution of a search

**Problem.** In release 0.6.0 a search of the `clinical` mix cost 3.9 ms of CPU on one copy of 4M documents, and so about 17 ms on a node with 20M. The main job needs 3.5 ms there, or 0.8 ms on the copy.
Every list was decoded into a set, and every match was scored.

**Result.** With [pair terms](pair-terms.md) and the changes below, the engine alone takes 0.63 to 0.99 ms for the mix at 4.2M documents on an overloaded machine.
**The target is not shown, and is missed in the two runs of the whole server:** 2.5 and 2.1 ms. No run on an idle machine exists; see [what stands in the way](#what-stands-in-the-way).

## The study before the work

An in-memory prototype, Lucene 10.3.1 and 0.6.0 ran the same top-10 queries on 4M documents of 1.5 KB, a tenth of them updated. CPU in ms:

| Class | 0.6.0 | Lucene | Prototype with pairs, count limit 15 |
|---|--:|--:|--:|
| The mix | 3.9 | 5.0 | 0.20 |
| Zipfian word | 9.6 | 0.53 | 0.05 |
| `AND` of two | 8.3 | 2.7 | 0.75 |
| `OR` of two to four | 31 | 3.9 | 1.3 |
| Prefix of 3 and of 5 letters | 10 and 6.4 | 0.64 and 0.15, without ranking or an exact count | |

In the prototype, each idea by itself gained on the mix: bitmaps from a density of 1/32 3.3x, block maxima with MaxScore 1.7x, pairs of frequent words 1.5x, SIMD decoding 1.16x, and a list of each term's best 16 postings 1.0x.
These failed there: stored live counts (1.0x, and 53 µs for each removal), probing the rarest list first (1.0x), a threshold seeded from the top lists (1.0x), and ordering a segment by length (no gain).
A result cache with free hits was bounded at 1.6x. Lucene was no faster on the mix, with 3.7 times the indexing CPU.

## Design

- **A page stores its best real share** under the segment's average length. The highest frequency with the lowest length would be valid under every average, but is far too loose.
- **The best pages come first,** among all segments. That replaces the planned top lists: it needs no further structure, and does not degrade when the best hits are purged.
- **MaxScore** treats each field of a clause as a list. The longest essential list skips pages as far as the others have no posting, so a word that is frequent in one field and rare in another still skips.
- **A dense list is one bitmap instead of its gaps.** The rank of a posting is counted from the start of its page, so no ranks are stored.
- **Intersections work in place** in arrays of their thread. The documents of a phrase's weight are only counted.
- **A prefix counts once,** so its best hits are the shortest documents. A segment lists its shortest 1/128 in memory, at 0.03 B for each document.
- **A fuzzy term computes its next possible match.** Once no edit is left, the candidates are whole words, and the Bloom filter rejects most of them without a read.
  Term blocks are written in groups of 64 KiB, because a scan of the dictionary otherwise read the postings between them. Both changes together lowered the reads for one edit from 92 MB to 4.7 MB.
- **The event loop's budget** charges decoding apart from reading, since a byte of a bitmap costs a sixth of a byte of gaps.

## Method

*Engine* figures are the thread CPU of parsing, matching and ranking on real, cached segment files, with the server's JVM options, a count limit of 15 and 8% removed documents. They omit HTTP, hand-offs and loading the hits.
The index had 4.2M `clinical` documents of 1.5 KB in seven segments. The comparisons used other queries than the profiles, from the same generator.
The machine was an AMD EPYC guest with 32 cores and a load of 10 to 160, on which the same code took from 0.63 to 0.99 ms. **Only ratios within one table mean anything, and none below 1.1.**

## What each idea gains by itself

One process switched one idea off for every other block of 20 queries. The figures are µs, the median of three rounds. All variants returned the same scores and counts.

| Class | All | Without page bounds | Without best pages first | Without MaxScore | Without shortest documents | Scoring every match through cursors |
|---|--:|--:|--:|--:|--:|--:|
| **The mix** | 991 | 1,372 | 1,003 | 957 | 955 | 3,586 |
| Code | 1,037 | 3,418 | 1,182 | 953 | 949 | 17,217 |
| Zipfian word | 617 | 7,674 | 795 | 574 | 567 | 54,856 |
| `AND` of two | 3,015 | 4,596 | 3,004 | 2,992 | 2,987 | 17,461 |
| `OR` of two to four | 5,451 | 6,532 | 5,198 | 30,536 | 5,503 | 135,053 |
| `OR` of twenty | 37,437 | 38,746 | 33,537 | 165,368 | 32,315 | 2,033,857 |
| Prefix of 3 letters | 2,478 | 2,380 | 2,266 | 6,868 | 6,937 | 41,917 |
| Prefix of 5 letters | 906 | 817 | 839 | 5,047 | 4,769 | 36,379 |

The last column is slower than 0.6.0, which filtered whole windows.

| Idea | Gain |
|---|---|
| Reading bitmaps and lists into the thread's buffer instead of a new one | 1.19x on the mix, 1.45x for dates |
| Intersections in place, with that buffer | A search of the mix allocates 383 KB instead of 1,093 |
| Only counting the documents of a phrase's weight | 1.0x on the mix, 1.07x for codes |
| Probing the lists for few matches instead of scanning the rarest | 1.03x on the mix, 1.15x for dates |
| Visiting the best documents of a batch first | 1.2x for a rare word |
| A partition as a range of the live bits | 1.3x for a unique term among 4,000 documents (92 against 121 µs) |
| Filters without branches, and decoding four bits at a time | 1.13 to 1.33x for an `OR` of twenty, and 1.05x for `AND` and `OR`, in two pairs of concurrent processes |

### Against pair terms alone

Three processes ran at the same time on one segment of 960,000 documents, three times. The figures are µs, as the median and the range.

| Class | Pair terms on the engine of 0.6.0 | This engine | This engine, with bitmaps only from 1/8 |
|---|--:|--:|--:|
| **The mix** | 466 (427 to 527) | 302 (293 to 327) | 337 (279 to 392) |
| Code | 743 | 252 | 286 |
| Birth date | 379 | 275 | 498 |
| Two European words | 1,045 | 692 | 694 |
| Thai | 3,185 | 2,714 | 2,630 |
| Arabic | 480 | **723** | 550 |
| Zipfian word | 2,440 | 242 | 233 |
| `AND` of two | 2,340 | 1,078 | 1,040 |
| `OR` of two to four | 6,132 | 1,207 | 1,140 |
| `OR` of twenty | 49,650 | 9,649 | 9,535 |
| Prefix of 3 and of 5 letters | 1,753 and 1,116 | 438 and 185 | 540 and 179 |
| Fuzzy name, one and two edits | 8,590 and 30,691 | 1,430 and 7,055 | 1,311 and 6,769 |
| A word in all documents `AND` a name | 1,874 | 383 | 385 |
| Segment, MB | 612 | 656 | 610 |

The threshold of 1/32 clearly gains only for dates, whose days and months lie near it, and costs 48 B for each document, or 7% of the index. The range of the mix does not separate the two.
If space matters more, lower `DENSE_SHARE_DIVISOR`; a list records its own form, so that needs no rebuild. The prototype's 3.3x for bitmaps was against gaps alone, but 0.6.0 already had bitmap pages.

## What failed, or was not worth its cost

- **Visiting the best candidates of a batch first, for phrases without a pair.** Most of them fail the verification, and each group read the positions again. That was about half of the loss for Arabic above:
  one ascending pass took 643 against 797 µs, and 601 against 722 for European words. Offering the counted matches first gained 1.06 to 1.09x, and was not kept.
- **A cache of bitmaps and tables.** Unbounded and always hit, it gained 1.13x on the mix (771 against 872 µs). It would need about 1.5 GB at 20M documents (calculated), and its own erasure.
- **A better order among segments.** Starting with the final threshold, which no algorithm can beat, gained 1.25x on the mix (582 against 730 µs), and 1.19x for a frequent word. That also bounds top lists.
- **One position width for each page** was not built. Finding a posting's positions is 5% of the engine's profile now that pairs exist, and the widest document would cost each position about 2.4 bits, or 50 B for each document (estimated).
- **Vector decoding** was not built. Decoding gaps is 5% of the profile, and it needs an incubating module.
- **The first successor search of the automaton** tried every character of the query at each depth, and gained nothing: 37 against 41 ms, since thousands of Chinese words of one letter each needed a successor.
  Taking the candidates from the state's bits, and simply advancing after a word that is a live prefix, gave 7 ms on a less busy machine.
- **Testing the leading bytes of a buffer's words** before the automaton gave no measurable gain in the whole server: 5.9 against 6.8 ms for one edit, in single runs at different loads.

## The whole server

One node with one worker and one shard, process CPU over HTTP without the JIT compiler, a count limit of 15, and one run on the shared machine after 28 s of warm-up. In ms:

| Class | 4M documents | Class | 4M documents |
|---|--:|---|--:|
| **The mix** | **2.15** | Zipfian word | 1.5 |
| Unique term | 0.52 | `AND` of two | 4.7 |
| Code | 2.1 | `OR` of two to four | 6.2 |
| Birth date | 2.9 | `OR` of twenty | 39 |
| Two European words | 4.4 | Prefix of 3 and of 5 letters | 6.2 and 3.1 |
| Thai | 8.4 | Fuzzy name, one edit | 19 |

An earlier run took 2.5 ms for the mix. Release 0.6.0 ran the same queries just before, with the same counts for words, `AND`, `OR`, prefixes and fuzzy terms.
Its 16.9 ms for the mix are no baseline, because it was still doing background work after the load: a unique term took 6 ms.
On 1M documents in one data directory, the first version of this engine returned the same ids and counts as 0.6.0 in all 22 classes.

## What stands in the way

- **The whole server takes about three times the engine's CPU,** and only 0.5 ms of the difference is the cost of a unique term. Its index had up to 15 files instead of 7, it has a buffer, and 19% of its CPU was on other threads, for searches beyond the loop's budget.
  Its profile also had unoptimized methods, so the warm-up was too short. The parts were not separated. Measure that first, on an idle machine.
- **The engine's profile is flat.** A search of the mix makes 114 reads of 808 KB in all. The kernel takes 31%, intersecting 14%, and no other method over 6%.
- **Half of the engine's time is the first phase,** most of it for the weight of a phrase, which counts the live documents with all its words. So a code reads 500 KB of bitmap although its pair list has the matches.
  A weight from the phrase's pairs gained 1.4x in the prototype, but would make scores depend on which pairs exist.
- **A fuzzy term walks the words of all fields,** because a term starts with its word. Lucene has a dictionary for each field, and is seven times faster for one edit in a name.
- **An exact count reads every list of an `OR` or a prefix.** The targets of half of Lucene's time for these classes are missed.
