# N171: rolled-back copies serve until they reach newer metadata

**Found by** an independent test of the fix for [K5](K5-rollback-without-evidence.md), run by a model.

**Symptom.** The three nodes of a shard returned to snapshots, and started before all other nodes. Purged documents got 200 until the voters ran.

**Cause.** Their metadata caches were rolled back too, so no node that they reached had the recorded positions. They read the same bytes as after a power loss.

**Fix.** While a peer also lacks an incarnation, a copy takes none before it has applied the result of a linearizable read. `status` and the 503 name that wait.
A single rebooted copy, and a restarted process, still need no metadata group.

**Wrong guess.** The wait was first rejected as too costly. But after a reboot of its nodes, a database already grants its members nothing without the metadata group,
and on three nodes a recovering copy waits for the same nodes as a recovering voter.

**Cost** (reasoned, not measured). A shard of which two nodes reboot together is unavailable until it reaches a metadata leader, which also needs free space on a majority of the voters.
After a power loss of all machines, no shard serves before every node runs or is declared lost.

**Tests.** `OperatorMistakeTest.rolledBackCopiesWaitForUnreachableMetadata` and `copiesThatRebootedTogetherServeOnceTheMetadataIsReachable`.
