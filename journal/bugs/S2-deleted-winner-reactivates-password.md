# S2: deleting a conflicted user reactivated an old password

**Found by** a model, by reading the code, and confirmed by the test below.

**Symptom.** A user with a conflict cannot log in. After the administrator deleted it with the revision that a read returned, the losing leaf's password was valid.

**Cause.** Only the tombstone of the last live leaf was final.

**Fix.** The tombstone of the winning leaf is final. The server cannot tell this deletion from a conflict resolution, so it refuses the login.

**Cost.** To resolve a user's conflict, delete the losing leaves. After a deletion of the winner, write the user again without `_rev`.

**Test.** `AuthenticatorTest.deletionOfTheWinningLeafDoesNotReactivateAnOldPassword`.
