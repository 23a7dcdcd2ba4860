# D7: A device never resends what a restore of 0.4.0 removed, if its live push also spans the upgrade

**Found by** an independent test, run by a model. It needs a combination.

**Cause and fix.** It shares both with other bugs: [Recovery by restore demanded a missing option, and the uuid missed two events](M2-D7-recovery-and-uuid.md).

**Test.** `LostNodesRestoreTest`, `LegacyLifecycleTest.restoreOfAnEarlierReleaseChangesTheUuid`, `MoveTest.acceptedLossEndsTheLostQuorumAndChangesTheUuid`.
