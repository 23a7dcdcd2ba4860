# N350: a database that two mount points refused stays unavailable after the remount

**Found by** a review of the scenario `faults`, by a model, and reproduced in the simulator.

**Symptom.** A database was created just before two nodes started on empty mount points, and neither had applied it. Both refused it there. On their real disks they waited for `accept-loss`.

**Cause.** The marker held the highest metadata version that the mount points had applied, although their copies had never taken an incarnation.

**Fix.** A store against which the marker proves a loss raises that version only for a copy that is fresh, was already stored, or takes an incarnation. It also passes on the bound of the store that it replaced.

**Limit.** After a reboot the marker has no such proof, and the copies still refuse.
The expected failure is `NewDatabaseRecoveryTest.expectedFailureDatabaseThatRebootedMountPointsRefusedServesAfterTheRemount`.

**Cost** (reasoned). Two marker writes for each incarnation.

**Tests.** `NewDatabaseRecoveryTest.databaseThatBothMountPointsRefusedServesAfterTheRemount`, and `databaseThatRecoveredOnBothMountPointsRefusesServiceAfterTheRemount` for the opposite case.
