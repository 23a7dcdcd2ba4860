# N46: `^.*.*$` passes the guard of an order

**Found by** an independent test of the fix for L12, run by a model.

**Symptom.** `^.*${name}.*$` with an empty variable purged 500 of 500 documents. 0.3.0 refuses it.

**Cause.** To keep accepting `^$`, that fix accepted every pattern with both anchors.

**Fix.** Only `^$` itself is exempt.

**Cost.** See L12.

**Test.** `OrderSelectorsTest`.
