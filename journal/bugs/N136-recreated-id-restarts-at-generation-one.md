# N136: a new document under an id that a restore purged got generation 1

**Found by** an independent test of restores on real processes, run by a model.

**Symptom.** The new document could lose against the purged tree on a device. 0.3.0 started it above that tree.

**Cause.** The fix of L22 replaced the watermark with exact covers, and no longer stored the purged generation.

**Fix.** The restore stores that generation with its covers. No cost.

**Test.** `RestoreMergeTest.newRootStartsAboveTheSuppressedTree`.
