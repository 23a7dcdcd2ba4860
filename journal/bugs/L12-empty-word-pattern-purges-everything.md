# L12: `\b\b` passes the guard of an order

**Found by** an independent test of the erasure orders, run by a model.

**Symptom.** `\b${name}\b` with an empty variable purged 500 of 500 documents.

**Cause.** The guard tried the pattern on two sample strings, neither of which has a word boundary.

**Fix.** The guard removes all anchors and word boundaries, and refuses the pattern if the rest matches the empty string. Only `^$` is exempt.

**Rejected.** The first version refused `^$` too, which `OrderValidationTest` caught. The second exempted every pattern with both anchors; see N46.

**Cost.** An order with `^\s*$` or `^[a-z]*$` now gets 400.

**Test.** `OrderSelectorsTest`; its cases with `\b\b` fail on 0.3.0.
