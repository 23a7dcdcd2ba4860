# C450: a database created just after a change of directory waits for both peers

**Found by** a failure of `CrashTest.savedDatabaseSurvivesTheReturnOfANodeToItsFormerDirectory` in CI, and reproduced in the simulator.
The run kept no logs, and 30 repetitions on processes did not fail without the fix, so both causes below are inferred from its message.

**Symptom.** A node started on a copy of its directory and passed `/_up`. A peer stopped, and a database was created. Its writes got 503 until the peer returned:
"The copy of shard 25.0 on node 1 is recovering and must sync from nodes [2, 0]."

**Cause.** A copy must not vote before its store is registered, because a return to the former directory would not reveal that vote. The registration follows `/_up`
by a metadata commit, or by an election if the stopped peer led. A copy from that interval began a recovery from both peers, although no disk of its node had held it.
The same held for a database from before the node's first linearizable read of the metadata, which `/_up` did not wait for, also after a plain reboot.

**Fix.** Such a copy starts empty once the registration is committed, unless it has taken an incarnation or found a loss meanwhile. `/_up` waits for the first read, for at most 10 s after the start.

**Rejected.** Failing `/_up` without a time limit would take a serving node out of its load balancer while the metadata has no majority.
Dropping the copy and creating it again would forget the incarnation of a peer that has recovered from it.

**Limit.** If the node restarts before the registration, the copy still needs both peers.

**Cost.** Without a majority of the voters, a rebooted node passes `/_up` up to 10 s later.

**Tests.** `NewDatabaseRecoveryTest.databaseCreatedBeforeAReplacedStoreHasRegisteredServesWhileAPeerIsDown` and `rebootedNodeIsUpOnceItCanHoldANewDatabase`, which fail without the fix in all 8 seeds,
and `databaseThatServedAfterALateRegistrationIsLostOnTheFormerDirectory` for the opposite case.
