# Q9: `_purge_diff` called a revision that 0.1.0 erased `refused`

**Found by** an independent test, run by a model.

**Symptom.** A device kept it once its id was created again.

**Cause.** Formats 1 and 2 recorded no purged generation, with which the root was compared.

**Fix.** With such covers, a complete history that shares no revision with the complete stored ones is `purged`. These covers cannot tell it from a later tree that a restore discarded.

**Test.** `ExternalLeafStatusTest.legacyPurgeIncludesACompleteHistoryThatTheNewTreeLacks`.
