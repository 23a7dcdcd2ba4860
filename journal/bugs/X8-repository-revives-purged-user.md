# X8: A restore from a repository revives a purged user

**Found by** an independent test, run by a model.

**Symptom.** The password of the user's losing leaf was valid again.

**Cause.** The backup removed the purged winner from the stored version, so the restore saw no purge that ends the account.

**Fix.** The rewrite calls `UserDeletions.applyRestoredPurges`, as a restore does.

**Cost.** A version that 0.5.0 rewrote no longer shows which leaf had won. The first backup after the upgrade says so.

**Tests.** `RepositoryBackupTest.purgeOfAUsersWinnerDeletesTheUserInEarlierBackups`.
