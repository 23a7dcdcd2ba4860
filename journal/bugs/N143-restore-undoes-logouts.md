# N143: a restore of `_users` undid logouts

**Found by** an independent test of clients and access control on real processes, run by a model.

**Symptom.** A copy of a logged-out cookie was valid again after the restore of an earlier backup.

**Cause.** The logouts are documents of `_users`, and returned to the backup's state.

**Fix.** A cookie's signature covers the id of `_users` and the random value of its restore. The id alone was tried first, and repeated in a new cluster with the same secret. Copying the logouts from the replaced database was rejected, because a restore may have none.

**Cost** (reasoned, not measured). Every user logs in again after a restore of `_users`.

**Test.** `AuthenticatorTest.cookieIsVoidInAnotherUsersDatabaseWithTheSameUser` and `cookieIsVoidInARestoredUsersDatabaseWithTheSameId`.
