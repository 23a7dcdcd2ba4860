# Q8: `repository verify` passes an unrestorable repository

**Found by** an independent test, run by a model.

**Symptom.** With a damaged preamble, it said "intact".

**Cause.** It had its own reader, which omitted the preamble.

**Fix.** Restore and verify share `RepositoryFrames`. Verify also names each key directory without the current key.

**Cost.** None.

**Tests.** `RepositoryBackupTest.verifyReadsThePreamble`.
