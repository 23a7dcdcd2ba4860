# A completed purge of a non-leaf blocked edits while one node was down

**Found by** an independent test of the fixes for document edits, run by a model. No release had the defect.

**Symptom.** After an upgrade, a restore or stemming, the document answered 503 as if its purge had been [interrupted](L14-failed-purge-removes-later-write.md).

**Cause.** Such a purge has no second phase. A marker in the history of its remaining leaf said so, and each of the three left a leaf without it.

**Fix.** The marking is inverted: a first phase that needs a second adds an intent marker, and only then can a leaf be unresolved. That costs one more exact cover for each leaf of a partial purge.
A partial purge that was interrupted under 0.3.0 has no such marker, and blocks nothing.

**Test.** `EditRulesTest.completedPurgeOfANonLeafBlocksNoEditOfAnOlderState`.
