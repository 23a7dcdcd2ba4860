# N221: after the stemming of a spared branch, a device's conflict gets 403

**Found by** an independent test of the fix for N190, run by a model. It is a regression of that fix.

**Symptom.** A device and the server edit the same leaf, on a branch far below a purged revision. The device's push is refused as purged.

**Cause.** `StemmedAncestors.mayPrecedePurge` needs a spared marker. The marked revision is no longer in the stored history.

**Fix and cost.** Those of [N220](N220-old-purge-refuses-conflict.md): each leaf inherits the evidence, which stemming does not remove.

**Test.** `RandomPurgeHistoryTest.conflictOfASparedBranchIsAdmittedAfterItIsStemmed`.
