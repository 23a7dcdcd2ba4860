# J47: the random simulation misses mutations of the rule protocol

**Found by** mutation tests of [the protocol](../rules-between-copies.md), run by a model.

**Suspicion.** The random runs notice 6 of 14 mutations, and none of recovery, so a bug could hide there.

**Not reproduced.** `bin/simulate --orders --seeds 300` passed on the development build of 0.6.0, with 6.2 simulated hours. That does not close the gap: for the other 8 rules the evidence is still `RuleSyncTest`, in which each mutation fails a script.
