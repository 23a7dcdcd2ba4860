# L12: `\b\b` passes the guard of an order

**Found by** an independent test of the erasure orders, run by a model.

**Symptom.** `\b${name}\b` with an empty variable purged 500 of 500 documents.

**Cause.** The guard tried the pattern on two sample strings, neither of which has a word boundary.

**Fix.** The guard assumes that every word boundary holds, and one of the two kinds of anchor. It refuses the pattern if it can then match without a character.

**Rejected.** The first version removed all assertions, and so refused `^$`, which matches only empty strings. `OrderValidationTest` caught that.

**Cost.** None.

**Test.** `OrderSelectorsTest`; its cases with `\b\b` fail on 0.3.0.
