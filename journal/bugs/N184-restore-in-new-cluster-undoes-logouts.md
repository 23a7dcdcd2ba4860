# N184: a restore of `_users` into a new cluster undid logouts

**Found by** an independent test of the restore fixes on real processes, run by a model.

The restored database had the id of its original. [N143](N143-restore-undoes-logouts.md) has the fix, its cost and its test.

`HistoryGap.followsDeletion` compared only ids too, and now includes the random value of a restore: `ReplacedDatabaseTest.restoredDatabaseWithTheIdOfARecreatedOneFollowsNoDeletion`.
