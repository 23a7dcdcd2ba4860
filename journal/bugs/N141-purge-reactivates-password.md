# N141: a purge of a winning leaf reactivated an old password

**Found by** an independent test of clients and access control on real processes, run by a model.

**Symptom.** A user had a conflict whose loser held the former password. After a purge of the winner or of its tombstone, that password was valid.

**Cause.** Only the purged leaf kept the loser from being the account.

**Fix.** A purge by revision of the winner or of a final tombstone first gives each other live leaf a final tombstone.

**Cost** (reasoned, not measured). One more read for a purge by revision in `_users`. With such a conflict it needs space for a write, which `"*"` does not.

**Test.** `AuthenticatorTest.purgeOfTheWinningBranchDoesNotReactivateAnOldPassword`.
