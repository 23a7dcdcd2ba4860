# N411: a witness reports a loss on a disk that has already recovered

**Found by** `bin/simulate --orders`, in 1 of 500 new seeds.

**Symptom.** A node recovers on an empty disk, serves, and restarts. Its copies count as lost again. If a peer loses its disk before they have recovered once more,
the shard answers 503 until `accept-loss`, although two copies hold every saved change.

**Cause.** A store passes its witnesses' counter only in a periodic task, after all of its copies have recovered and it has reached the metadata group.
`RollbackWitnesses.recordLosses` spares the copies that recovered meanwhile, but knows them only in memory. In the failing seed, stale metadata kept the counter at 0 for over a second.
By the code, the window also lasts from the recovery of a worker's first copy to that of its last.

**Possible fix** (not built). The commit that ends a copy's recovery also stores the highest witnessed counter, and only a higher one proves a loss of that copy.

**Tests.** `RollbackWitnessTest.expectedFailureRestartRightAfterARecoveryIsNoSecondLoss`, and `shardSurvivesTwoSuccessiveDiskLosses` as its control.
