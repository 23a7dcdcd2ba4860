# N260: a write without `_rev` replaced an existing user

**Found by** an independent test of the fix for [S2](S2-deleted-user-returns.md) on real processes, run by a model. No release had it.

**Symptom.** Creating a user whose name existed got 201, and replaced its password and roles.

**Cause.** To inherit `account_generation`, `UserDeletions` rebuilt the edit with the leaf that it had looked up as its parent. Without `_rev`, that was the live winner.

**Fix.** Such an edit passes unchanged, and gets 409. It costs nothing.

**Test.** `AuthenticatorTest.writeWithoutARevisionDoesNotReplaceAUser`.
