# N170: the commit of a log position stopped voters with full disks

**Found by** an independent test of the fix for [K5](K5-rollback-without-evidence.md), run by a model. No release had the bug.

**Symptom.** Within 70 s after two of three disks had no byte free, `_all_dbs` got 503 and `backup` failed, although nobody changed the metadata.

**Cause.** A worker proposed its log position. A voter that cannot store an entry answers nothing, so the group had no majority for reads.

**Fix.** A worker first asks every reachable member for its free space, and skips the period if one has less than 32 MiB.

**Limit.** A disk that fills between that answer and the commit, or a full voter that returns after a commit, still waits for space, as after any other metadata change.
Preallocated metadata files would avoid that, and were not built.

**Cost** (reasoned, not measured). One small request to each member for each commit. While any disk is that full, the recorded positions do not advance.

**Tests.** `OperatorMistakeTest.noPositionIsRecordedWhileAMemberHasAFullDisk` and `RaftMetadataServiceTest.reportsTheFullDiskOfAnyRunningMember`.
