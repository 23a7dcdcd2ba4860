# N171: rolled-back copies serve until they reach newer metadata (open)

**Found by** an independent test of the fix for [K5](K5-rollback-without-evidence.md), run by a model.

**Symptom.** The three nodes of a shard returned to snapshots, and started before all other nodes. Purged documents got 200 until the voters ran.

**Cause.** Their metadata caches were rolled back too, so no node that they reached had the recorded positions. They read the same bytes as after a power loss.

**Rejected** (by reasoning; it was not built). A recovery could wait for a linearizable read. But after an ordinary power loss, every shard would then be unavailable while the voters
have no majority, which includes voters with full disks.

**Test.** `OperatorMistakeTest.expectedFailureRolledBackCopiesWaitForUnreachableMetadata`.
