# G1: a device returned a stemmed ancestor of a purged revision

**Found by** an independent test on real processes, run by a model.

**Symptom.** A document reached generation 2,550, and a device pushed its generation 100, which became a conflict. After the purge of the long branch, another device pushed generation 205, which became the winner.

**Fix.** [The ancestry bound](ancestry-bound.md).

**Remains.** A conflict that arrived before 0.5.0 has no record of whether its fork was seen.

**Test** (expected to fail). `AncestryBoundTest.expectedFailureAncestorThatReturnedBeforeTheUpgradeAdmitsNoOther`.
