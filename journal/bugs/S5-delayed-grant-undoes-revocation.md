# A delayed grant undoes a revocation

**Found by** a review of the code by a model, and then reproduced on real processes.

**Symptom.** A `PUT _security` timed out between nodes, and took effect after a later revocation had got 200.

**Cause.** `SetDatabaseProperty` and `SetRevsLimit` were unconditional.

**Fix.** The metadata keeps the version of the last write of each setting. A command names the version that its node had cached, and gets 503 if it would change a value of another version. Comparing values would not do, because a revocation may write the old value again. With that rule alone, a database admin who writes continuously could block its own removal, so the object `{}`, which grants nothing, replaces any version.

**Cost** (reasoned, not measured). About 25 bytes of metadata for each written setting. Of concurrent changes to different values, only the first succeeds.

**Test.** `DelayedCommandTest.delayedGrantKeepsLaterSecurityObject` and `delayedRevsLimitKeepsLaterLimit`.
