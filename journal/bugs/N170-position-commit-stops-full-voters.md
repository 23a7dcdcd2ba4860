# N170: the commit of a log position stopped voters with full disks

**Found by** an independent test of the fix for [K5](K5-rollback-without-evidence.md), run by a model. No release had the bug.

**Symptom.** Within 70 s after two of three disks had no byte free, `_all_dbs` got 503 and `backup` failed, although nobody changed the metadata.

**Cause.** A worker proposed its log position. A voter that cannot store an entry answers nothing, so the group had no majority for reads.

**First fix.** A worker asked every member for its free space, and skipped the commit if one had less than 32 MiB. Any other metadata change still stopped full voters.

**Fix.** [Rollback witnesses](../rollback-witnesses.md) replaced those commits, and a voter now has a [reserve](M214-no-leader-after-reboot-on-full-disk.md) for its files.
After 10 minutes without a leader, a database needs all three holders of one shard. That is the cost of the [lease](K6-removed-nodes-remain-a-quorum.md) that fences lost nodes.

**Test.** `RaftMetadataServiceTest.votersElectALeaderAfterRebootsOnFullDisks`.
