# Search missed compatibility forms and words in scripts without spaces

**Symptom.** `fibrosis` did not find `ﬁbrosis`, a soft hyphen split a word, and a Thai sentence was one word.

**Fix.** Words are put into NFKC without their default ignorable characters. In a script without spaces, each letter with its marks is a word, so a query becomes
a phrase, as it already did for ideographs. Unicode's line breaking classes select those scripts.

**Rejected** (by reasoning).
- NFKC of the whole text before splitting turns `Aspirin™` into `aspirintm`, `10⁹` into `109`, and `1½` into `11` and `2`. Such characters start a word.
- A dictionary can split a query differently from the sentence that contains it, which is a miss. The price of single letters is that a search reads every document that has all of them.

**Trade-offs.** The zero-width non-joiner no longer splits a Persian word, so its stem needs a prefix query. A subscript belongs to its word, so `b` no longer finds `B₁₂`.

**Cost.** The code of the ASCII path is unchanged. `tokenizeWords` on one repeated sentence, in MB/s: the range of four alternating runs on a busy machine, each the best of 300 intervals.

| Text | Before | After |
|---|---|---|
| ASCII | 544 to 668 | 607 to 640 |
| Cyrillic and German | 264 to 289 | 227 to 294 |
| Japanese | 51 to 75 | 124 to 129 |
| Thai | 33 to 44 | 64 to 87 |

Character classes above U+07FF are now cached. The index size and search time for Thai were not measured.

**Test.** `WordTokenizerTest` checks every compatibility form and every ignorable character.
