# N271: the stemming of another branch refused a device's conflict

**Found by** an independent test of the fix for N221, run by a model. 0.3.0 admitted this push.

**Symptom.** After a purge of an unknown revision, a long branch was stemmed beyond its generation. A valid conflict of a short branch then got 403.

**Cause.** Whether an unknown revision counted as stemmed depended on the current leaves, and so changed without a purge.

**Fix.** It counts only below a cover with a known epoch, because the purge of a stemmed revision stores a stem boundary above it. The digest of a `SparedAncestor` now depends on the covers alone.

**Cost.** None.

**Test.** `RandomPurgeHistoryTest.stemmingOfAnotherBranchRefusesNoConflict`.
