# N185: a restore of `_users` reactivates an old password

**Found by** an independent test of the restore fixes on real processes, run by a model.

**Symptom.** A backup holds a user with a conflict, whose winner is purged later. After the restore, the loser's password is valid.

**Cause.** The restore keeps the purge, but discards the loser's [final tombstone](N141-purge-reactivates-password.md) as a later write.

**Open.** No fix was attempted, for lack of time. The restore could write that tombstone itself.

**Test.** `AuthenticatorTest.expectedFailureRestoredPurgeOfTheWinnerDoesNotReactivateAnOldPassword`, which builds the restored state without a restore.
