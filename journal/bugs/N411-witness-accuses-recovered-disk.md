# N411: a witness reports a loss on a disk that has already recovered

**Found by** `bin/simulate --orders`, in 1 of 500 new seeds.

**Symptom.** A node recovers on an empty disk, serves, and restarts. Its copies count as lost again. If a peer loses its disk before they have recovered once more,
the shard answers 503 until `accept-loss`, although two copies hold every saved change.

**Cause.** A store passes its witnesses' counter only in a periodic task, after all of its copies have recovered and it has reached the metadata group.
`RollbackWitnesses.recordLosses` spares the copies that recovered meanwhile, but knows them only in memory. In the failing seed, stale metadata kept the counter at 0 for over a second.
By the code, the window also lasts from the recovery of a worker's first copy to that of its last.

**Fix.** The commit that records a copy's loss also stores the witnessed counter, and only a higher one proves another loss of that copy.
Storing it at the end of the recovery would work too, but needs a hook in the copy. A witness that first answers after the restart, with a higher counter of the former disk, still causes a second recovery.

**Tests.** `RollbackWitnessTest.restartRightAfterARecoveryIsNoSecondLoss`, and `shardSurvivesTwoSuccessiveDiskLosses` as its control.
The first version of the test crashed the node before the recovery's commit, which is a loss of two disks at once, and so failed with the fix too. With 20 ms for that commit, it fails in 8 of 8 seeds without the fix.

## The late witness

**Fix.** A copy that recovers before its store is complete saves that it covers every counter below the applied metadata version. It waits for the registration of its directory, which raises that version above the former directory's.
Sparing a copy for as long as the store's continuity lasts was rejected: witnesses must also accuse a former machine whose marker is current.

**Cost.** One small record for each such copy. **Test.** `RollbackWitnessTest.witnessThatReturnsAfterARestartDoesNotAccuseARecoveredCopy`.
