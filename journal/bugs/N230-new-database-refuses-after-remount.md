# N230: a database created before two disks are remounted refuses service

**Found by** a failure of the scenario `faults` in CI.

**Symptom.** The third node's `/_up` stayed at 503 with "No peer of shard 772.0 has answered yet."

**Cause** (inferred from that message, because the run kept no logs, and then reproduced in the simulator). Two nodes had run on empty mount points, whose stores the metadata named. A database was created after they stopped. On their real disks both assumed that the other store had held a copy, recorded a loss, and waited for `accept-loss`.

**Fix.** The marker holds the id of the store that last applied metadata, and the highest version. If that is the registered store, a later database has lost nothing, and its copy recovers from both peers. Without that proof, as after a reboot, the copy still refuses.
The expected failure is `NewDatabaseRecoveryTest.expectedFailureDatabaseCreatedDuringARebootOfBothMountPointsServesAfterTheRemount`.

**Rejected.** Letting only a fully recovered store create serving copies would prevent a restore on such nodes.

**Limit.** The marker does not see the other directory run on another machine afterwards. The peers' cursors and the recorded log position remain as evidence for that case.

**Cost** (reasoned). Two marker fields, written for each metadata version.

**Test.** `NewDatabaseRecoveryTest`. A failed scenario now reports its last step and each node's last error.

[N350](N350-refused-copies-count-as-lost.md) and [N351](N351-new-database-lost-before-registration.md) fix two further cases.
