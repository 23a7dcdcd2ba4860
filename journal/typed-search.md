# Plain text, stems, synonyms and names by sound

**Problem.** In an evaluation of 0.6.0, run by a model, `fracture` found 0 of 539 notes with "fractures", and typed text got 400. Options without numbers below were weighed, not built.

## Where each feature runs

| Feature | Chosen | Rejected |
|---|---|---|
| Plain text | The coordinator translates it into the query syntax | A mode on the wire needs a new message and level 7 |
| Synonyms | The coordinator writes them into the query text. The index keeps its id | In the index, each new rule is a rebuild. Applied on the shards, two nodes with different lists would disagree on the number of scored clauses |
| Stems | Replace the words in the index | Matching the stems of dictionary words at query time changes no index, but needs a common prefix, which `Ärzte` and `Arzt` lack, and loses pair terms and score bounds |
| Phonetic codes | Further terms after all words of the document | In place of the words, they break prefixes and exact spellings. Between the words, they break fuzzy phrases. After each value, the positions would depend on the chunk size, and audits would fail |
| Analyzer of a field | Follows from the scope bits of the field hash | A dictionary of paths |
| Proximity | Lucene's rule, verified at once for all candidates | Lazy verification would need changes in the cursors of phrases. It is the way to lower the p99 below |

Stems and codes are ordinary terms, so erasure and audits needed no change; `DerivedTermsTest` checks both. Accents are removed before stemming, so that text without accents always matches. That costs French some participles.
Only the primary Double Metaphone code is stored: `Vurtemburger` does not find `Wurtemberger`.

## Typing errors: a wrong first default

The first version allowed errors in every long word, and relied on ranking exact words first. An independent test, run by a model, found that `hypertension` returned `hypotension`, and that a sort by date hides the difference.

| Option | Result |
|---|---|
| Never cross hyper and hypo | Misses `afebrile`, `adduction`, `ilium`, and every other language |
| Use errors only if the whole query has no hit | `hypertension smith` finds Smith's hypotension although other patients have hypertension |
| Read the document frequencies of one search | They count documents whose reads a hold blocks |
| **Search exactly; without hits, count each word, and allow errors in the absent ones** | Chosen. The bookmark keeps the decision, and `fuzzy_terms` tells the user. A word that a small partition lacks still finds its opposite |

It is also faster for correct text, which no longer scans dictionaries. At 200,000 documents the median was 40 ms beside 8.1 ms for exact text, in one run on an overloaded machine. It is now 4.7 to 6.8 ms beside 5.2 to 5.9, and 15 to 18 ms with an error.

## Measurements

[Performance](../docs/performance.md#clinical-search-and-consumers) has the method. A build with stems and codes first took 2.0 to 2.6 times that of `standard`. Streams in the path of a cache miss had a quarter of the samples.
Without them it took 1.6 to 2.1 times on a quieter machine, and 2.6 to 2.7 times in a busy run, so the gain is not resolved. The corpus has about 180,000 distinct words, and the cache 65,536 slots.
Proximity has a p99 of 63 to 78 ms against 16 to 20 for a phrase, because it reads the positions of every document with two common words. Nothing was measured at 20M documents.

`SearchOracleTest` compares proximity and boosts with a brute-force search. Its first proximity queries were wrong themselves: `.902` alone is a number, and not the second word of a code. Stems, codes and synonyms have examples only.
