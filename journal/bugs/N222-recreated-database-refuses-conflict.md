# N222: after the re-creation of a database, a device's conflict gets 403

**Found by** an independent test of the fix for N190, run by a model. It is a regression of that fix.

**Symptom.** A device and the server edit the same leaf, on a branch far below a purged revision. The device's push is refused as purged.

**Cause.** `StemmedAncestors.mayPrecedePurge` needs a spared marker. No marker names the new tree below the inherited covers.

**Fix.** A new root starts above every purged revision whose ancestors may be stemmed. For a tree that already exists, the fix of [N220](N220-old-purge-refuses-conflict.md) applies.

**Failed attempt.** The fix of N220 alone admitted the conflict. But a new root with the first content of the purged tree got the revision id of that tree's stemmed root,
and a device could then attach the other stemmed ancestors to it.

**Cost.** None beyond that of N220.

**Tests.** `RandomPurgeHistoryTest.conflictInARecreatedDatabaseIsAdmitted` and `equalRootInARecreatedDatabaseAdmitsNoStemmedAncestor`.
