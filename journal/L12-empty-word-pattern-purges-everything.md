# L12: `\b\b` passes the guard of an order

**Found by** an independent test of the erasure orders, run by a model.

**Symptom.** `\b${name}\b` with an empty variable purged 500 of 500 documents.

**Cause.** The guard tried the pattern on two sample strings, neither of which has a word boundary.

**Fix.** The guard removes all anchors and word boundaries, and refuses the pattern if the rest matches the empty string.

**Cost.** An order with `^$` now gets 400, as the docs already said. `{"$eq":""}` selects empty strings.

**Test.** `OrderSelectorsTest`; four of its cases fail on 0.3.0.
