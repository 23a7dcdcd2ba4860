# M185: A legal hold failed `restore --replace` if the backup had a later revision

**Found by** an independent test, run by a model.

**Symptom.** After the restore of an earlier backup and a hold, the restore of a later one failed with 409.

**Cause.** The held leaf is merged into the staging database, where the backup's descendant superseded it.

**Fix.** Such a leaf is stored with an unseen fork and a higher stem version, which a merge already prefers to a descendant. Only a file that purges a held revision still gets 409.

**Cost.** That leaf can become ambiguous in a later restore, after a purge in a stemmed history of the document.

**Test.** `RestoredHoldTest.restoreAddsNoBranchOrDescendantToAHeldDocument`
