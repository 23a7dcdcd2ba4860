# N221: after the stemming of a spared branch, a device's conflict gets 403

**Found by** an independent test of the fix for N190, run by a model. It is a regression of that fix.

**Symptom.** A device and the server edit the same leaf, on a branch far below a purged revision. The device's push is refused as purged.

**Cause.** `StemmedAncestors.mayPrecedePurge` needs a spared marker. The marked revision is no longer in the stored history.

**Fix.** Open, with no attempt yet. An edit that extends such a leaf could write a marker for it. The fix of N190 stays, because that bug served purged content.

**Test.** `RandomPurgeHistoryTest.expectedFailureConflictOfASparedBranchIsAdmittedWithoutItsMarker`.
