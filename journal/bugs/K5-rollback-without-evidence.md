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

A third review, also by a model, found the argument still too wide. It assumes that only a shard's nodes can hold evidence, but on a larger cluster the metadata survives their rollback.

**Fix.** A store whose copies have all recovered commits its continuity id and log position as a cluster property: after each start, and then periodically while its documents change.
All copies of a store that lacks this position have lost state. A rolled-back directory has an old metadata cache too, so its copies take no incarnation before they have applied their peers' metadata version.

**Failed attempt.** At first a store checked the position at each start. After 64 reboots without a commit, its continuity history no longer had that id, so intact copies counted as lost.
It now checks each position once (`OperatorMistakeTest.manyRebootsWithoutTheMetadataGroupLoseNoState`).

**Rejected.** A commit before each acknowledgement: every write would then depend on the voters' majority. Only copies that recover together [wait for a linearizable read](N171-rollback-serves-until-voters-start.md).

**Cost** (reasoned, not measured). Under writes, each worker makes one metadata commit in 30 to 60 s. The period grows with the cluster, which limits the total to about 0.7 commits per second.
The response to an incarnation request has 8 more bytes.
The commits pause while a [disk is full](N170-position-commit-stops-full-voters.md).

**Tests.** `OperatorMistakeTest.metadataProvesTheRollbackOf*` and `rolledBackCopyWaitsForTheMetadataThatAPeerHasApplied`.

**Replaced** by [rollback witnesses](../rollback-witnesses.md), whose entry has the argument for what stays impossible.

## K4: an unnoticed bit flip, and a later disk loss

A write that only those two copies held is on no disk, so nothing can restore it. The loss is not silent: the recovering copy fetches the record, its source finds the
damage, and the shard refuses service (`OperatorMistakeTest.unnoticedBitFlipAndALaterDiskLossRefuseService`, which needed no fix). Likewise, a chunk that all three copies have lost
cannot be restored. Keeping its leaf preserves the rest of the document.

Removing a move's target as lost after the cut-over makes the source erase its copy. The shard then has two intact copies, as after any lost node, and a second loss is refused
(`MoveTest.lossOfTheTargetAndAPeerAfterTheCutOverRefusesService`, which needed no fix).

## K6: two removed nodes that still run

See [its entry](K6-removed-nodes-remain-a-quorum.md).
