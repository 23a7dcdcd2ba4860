# Q31: `verify` checked no copy of a standby, and reported that all were identical

**Found by** an independent test, run by a model.

**Symptom.** With a standby node stopped and 100 documents behind, `verify` exited with 0.

**Cause.** The command skipped every name with a prefix, and its route resolved only serving databases.

**Fix.** It includes standbys and retained registries, through `POST /_cluster/_verify?database=NAME`.

**Test.** `VerifyCommandTest.verifiesTheCopiesOfAStandby`

**Cost.** None.
