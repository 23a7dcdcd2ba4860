# W13: search misses canonical equivalents

**Found by** an independent test of the queries, run by a model.

**Symptom.** `がん` and `İbrahim` did not find their decomposed forms, and `か` found the decomposed `がん`.

**Cause.** The tokenizer split, folded and truncated before it normalized, and normalized only words with a mark.

**Fix.** A word with any character that normalization can change is normalized from its source text. An ideograph or hiragana keeps its accents, and an accent starts no word, because `=` with U+0338 is the separator `≠`.

**Rejected.** Normalizing whole strings first would copy each value, and the tokenizer resumes at byte offsets of the stored body.

**Cost.** The term version rises, so every text index is rebuilt at the upgrade, and its searches get 503 until then.

**Test.** `WordTokenizerTest.canonicalEquivalentsHaveTheSameWords` checks each decomposable code point in five contexts, and fails without the fix. `FormatCompatibilityTest` expects exactly these rebuilds.
