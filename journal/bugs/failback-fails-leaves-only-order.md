# A failback failed a held `leaves_only` order

**Found by** a model that read the code.

**Symptom.** If the database had ever been restored or resharded, a promotion of it turned an unfinished `leaves_only` order into `failed`.

**Cause.** `OrderJob.mayHaveRestoredMatches` took every other database instance for a restore, but a promotion changes the instance too.

**Fix.** The test excludes a database that was promoted. A linked database cannot be restored, and a restore starts without that mark.

**Test.** `StandbyLinkTest.failbackToAReshardedDatabaseKeepsAHeldLeavesOnlyOrder`

**Cost.** None.
