# N185: a restore of `_users` reactivates an old password

**Found by** an independent test of the restore fixes on real processes, run by a model.

**Symptom.** A backup holds a user with a conflict, whose winner is purged later. After the restore, the loser's password is valid.

**Cause.** The restore keeps the purge, but discards the loser's [final tombstone](N141-purge-reactivates-password.md) as a later write.

**Fix.** After its last merge of the registry, a restore of `_users` visits each user that has several leaves in the backup. If the winner or a final tombstone is gone,
`UserDeletions` writes the tombstones that the purge wrote, before the database gets its name.

**Failed attempt.** Ordinary edits, which a staging database refuses. The tombstones are merged as a state.

**Cost** (reasoned, not measured). One more request for each such user, whose backup state the command keeps in memory. The user is also deleted if the backup's winner had become a loser before its purge.

**Tests.** `RestoreContentTest.purgeOfTheWinningLeafOfAUserStillEndsItsAccount` and `AuthenticatorTest.restoredPurgeEndsTheAccountOnlyIfItNamesTheWinner`.
