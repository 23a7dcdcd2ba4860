# Searches as clinicians type them

An independent test, run by a model, compared the searches of 0.6.0 with Lucene's. It found nine kinds of wrong or refused answers (F620 to F628), such as `"5 mg"` finding `0.5 mg`,
and `NOT deceased:true` finding the dead. All changes of terms share tokenizer revision 5, so indexes rebuild once. `ClinicalSearchTest` has an example of each.

## Decimal numbers (F622)

| Option | Problem |
|---|---|
| Lucene's rule: a point or comma between digits never splits | `E11` no longer finds `E11.9` |
| Always split, and keep the point with the second word (`0`, `.5`) | `"take 2"` finds `take 2.5 mg` |
| Join only what has the form of a number, and split `04.03.2001` | A word depends on what follows it, so `04.03*` misses that date. `0.5,1.5 mg` matches `"5 mg"` again |
| Join after digits only, and otherwise split as before | `"5 mg"` finds the German dosage `2x0,5 mg` |
| **Join after digits only; otherwise split, and keep the separator with the second word** | `2001` does not find `04.03.2001`, as in Lucene |

A comma stays distinct from a point, because `1,000` and `1.000` may differ by a factor of 1,000. The full-width comma never joins: in Chinese it only separates the items of a list.
Fractions still split, so `"2 mg"` finds `1/2 mg`, as in Lucene.

The fast path looks up each separator together with the next byte, without a branch, and leaves only a point or comma before a digit to the general path.
Thread CPU for a document of 1.5 KB, best of 100 passes over 5,000, in three runs with both versions side by side on a busy machine, in µs:

| | 0.6.0 | New |
|---|---|---|
| `clinical` | 3.7, 3.6, 3.3 | 4.2, 3.3, 3.2 |
| `plain` | 3.6, 3.1, 3.3 | 3.3, 3.0, 3.5 |
| `clinical`, with folding | 12.4, 12.0, 12.4 | 14.8, 12.9, 12.4 |
| `plain`, with folding | 5.2, 6.3, 6.0 | 6.5, 5.5, 4.9 |

The runs resolve no difference. Folding still makes a `String` of each non-ASCII word, which more than triples the time for `clinical`.

## A path finds the values below it (F628)

A term has only a hash of its path, so the index could not tell that `name.family` lies below `name`.

| Option | Cost |
|---|---|
| A term in each document for each nested path, as a dictionary | An estimated 30% more terms in a FHIR resource, and a further lookup in each segment |
| A part of the 64 bits for each level | 15 bits for each of four levels: sibling paths would collide with a probability of 3 in 100,000, and give wrong answers |
| A hash of 128 bits | Wider keys in the hottest loop of indexing |
| **32 bits for the enclosing top-level member or listed path, and 31 for the whole path** | An inner object, such as `contact.name`, must be listed in `fields` to stand for its values |

None was measured. With `"fields":["*"]` any path can exist, so a misspelled one still gets no hits instead of 400.

## Booleans (F621)

Answering from the value field alone would have left `NOT deceased:true` wrong in an index without that value field. A second, internal term would have added a scored clause, and nodes of
0.6.0 must agree on their number. So a boolean is the word `true` or `false`, with one bit of the field hash that only a query with a field accepts. Numbers remain in value fields only.

## `NOT` (F620)

It excludes from its whole group, as in Lucene. That also holds for `a OR b AND NOT c`, which 0.6.0 documented otherwise: whoever writes `asthma OR copd AND NOT smoker` wants no smoker.
Unlike Lucene, `a OR NOT b` keeps its logical meaning, because nobody writes it for `a NOT b`.

## Fuzzy terms of several words (F627)

Each katakana letter is a word, so an edit of a name changes the sequence of words. Expanding seven letters into phrases takes 24 for one edit, needs wildcard positions, and grows quadratically for two.
`FuzzyPhrase` instead selects the documents that have enough of the words, and aligns their positions. `FuzzyPhraseTest` compares it with the edit distance to every substring.
An edit cannot remove the boundary between two spaced words, so `O'Dwyer~1` does not find `ODwyer`.

## Folding (F625)

ICU was already a dependency, but its Latin-ASCII transform does not cover the Arabic and Persian variants. Lucene's filters cover both, and define the expected results. They add 6.6 MB to the jar,
and run once for each distinct character, whose result is cached. Lucene folds `ə` to `a`.

## Unknown members (F623)

Range facets, text index definitions and a standby's resolution now refuse them; the bodies of `_find`, `_index`, `_aggregate`, `_security` and topology changes already did.
The elements of `_bulk_get` and `_purge_diff` still ignore unknown members, because replicating clients build them.

## Beside nodes of 0.6.0

Every node parses the query's text again, and the coordinator adds their statistics clause by clause. A no-break space made one phrase in 0.6.0 and makes two terms now, so the coordinator replaces it before it sends the text,
and the parser itself is unchanged there. A query that 0.6.0 refused may get 400 until every node is upgraded.
