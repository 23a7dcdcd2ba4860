# M2, D7: Recovery by restore demanded a missing option, and the uuid missed two events

**Found by** an independent test, run by a model.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| M2 | After two of three nodes were lost, `restore` demanded `--confirm-stopped`, which it lacked | It accepted the loss with a fixed `false` | Both restore commands have the option, and wait through `fence_pending` like `accept-loss` |
| D7 | A device whose push spanned a restore of 0.4.0 and the upgrade never resent a removed document | Only a restore of 0.5.0 changed the `uuid` | The `uuid` differs while a database has the instance id of such a restore. An accepted loss of a shard changes it too |

**Cost.** The devices of such a cluster compare their revisions once.

**Test.** `LostNodesRestoreTest`, `LegacyLifecycleTest.restoreOfAnEarlierReleaseChangesTheUuid`, `MoveTest.acceptedLossEndsTheLostQuorumAndChangesTheUuid`.
