# K4 to K6: a second look at three limits

A model that had not written `lost-state.md`, `lost-nodes.md` and `attachments.md` checked their arguments.

## K5: copies that are rolled back together

The argument holds for whole directories: rebooted machines with consistent old disks read exactly the bytes that they read at the earlier time. It was too wide for
partial rollbacks, which do leave evidence. These are now detected:

| Case | Entry |
|---|---|
| Empty or foreign worker directories, even on all nodes | `L19-failed-mounts-lose-saved-writes.md` |
| Missing log files | `L20-missing-log-file-undetected.md` |
| Metadata that is older than the stores | `S6-new-database-adopts-copy-of-lost-metadata.md` |

Still open: two or three copies that return, with a reboot, to earlier states of their own stores that no intact copy saw them pass.
`OperatorMistakeTest.expectedFailurePurgeSurvivesTheRollbackOfAllRebootedNodes` shows it.

## K4: an unnoticed bit flip, and a later disk loss

A write that only those two copies held is on no disk, so nothing can restore it. The loss is not silent: the recovering copy fetches the record, its source finds the
damage, and the shard refuses service (`OperatorMistakeTest.unnoticedBitFlipAndALaterDiskLossRefuseService`, which needed no fix). Likewise, a chunk that all three copies have lost
cannot be restored. Keeping its leaf preserves the rest of the document.

Removing a move's target as lost after the cut-over makes the source erase its copy. The shard then has two intact copies, as after any lost node, and a second loss is refused
(`MoveTest.lossOfTheTargetAndAPeerAfterTheCutOverRefusesService`, which needed no fix).

## K6: two removed nodes that still run

See [its entry](K6-removed-nodes-remain-a-quorum.md).
