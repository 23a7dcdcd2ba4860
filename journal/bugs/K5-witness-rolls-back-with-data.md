# K5: the default witness rolls back with the data directory

**Found by** an independent test, run by a model.

**Symptom.** Three nodes with default settings rebooted on copies of their data directories, and served a document whose receipt had said `erased`.

**Cause.** On three nodes the only [witness](../rollback-witnesses.md) is a local file, and by default it lay in `data_directory`. `deploy/node.yaml` set no other location.

**Fix.** The default is the sibling `<data_directory>-witness`. If the data directory is a mount point, that is on another volume.
The file now outlasts an emptied data directory, so its name has the cluster's id; otherwise it would accuse a new cluster with the same `node.yaml`. It is therefore opened with the first metadata.
The counters of 0.5.0 are taken over once.

| Rejected | Reason |
|---|---|
| Refusing service after a majority reboots | No cluster of three would recover from a power loss unattended |
| Naming the file after `cluster.secret`, as the markers are | A new cluster often keeps the secret |
| Falling back to the former location if the directory cannot be created | It would silently lose the protection. The node stops with an error that names the setting |

**Cost.** An installation with the unit of 0.5.0 needs the new unit, which creates the directory.
Snapshots of every whole machine, and the writes of the last second ([but no purge](../witnessed-purges.md)), [stay undetectable](../rollback-witnesses.md#what-stays-impossible).

**Tests.** `RollbackTest.shardRefusesServiceAfterARollbackToBeforeAnErasure` with three nodes and default settings, and `WitnessFileTest`.
`RollbackWitnessTest.expectedFailurePurgeOutlastsSnapshotsOfEveryMachine` shows what stays.
