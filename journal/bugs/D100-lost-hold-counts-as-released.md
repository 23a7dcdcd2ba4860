# D100: a hold that was lost with the metadata counted as released

**Found by** a reading of the code by a model, and reproduced in the simulator.

**Symptom.** `accept-loss` continued from metadata that lacked a legal hold. Within a second, the orders that the hold had retained purged their targets, before the operator could place it again.

**Cause.** `RetentionJob` inferred a release from the absence of the hold.

**Fix.** From feature level 6, a database that is older than an accepted loss of metadata records the name of each hold that it releases. There, an order purges no retained target while one of its holds is missing without such a record.
The operator places the holds again under their names, which the receipt and the log give. The warning of `accept-loss` now mentions holds.

**A gap in that fix** (D213), found by an independent test, run by a model. The successor of a reshard or of `restore --replace` has a newer id, so it purged the targets.
It now inherits a marker and the recorded releases. A release from before a further loss no longer counts, because a lost change may have reused the name.

**Other clusters.** Backups and standbys lacked the marker, and a standby also removed the hold that its primary had lost, so a restore or a promotion purged the targets.
The header of a backup and the settings of a link now carry the marker and the 256 latest releases, and a marked standby records no release of its own. A rejoin hands them over too.
They are a separate member of the settings, because a standby of 0.5.0 would try forever to mirror a property that it does not know.

**Limits.** A lost hold protects nothing against other requests, since no disk has its scope. An order whose hold was released just before the loss also waits, until a hold of that name is placed and released.

**Cost.** One small property for each released name, only in such a database.

**Test.** `LegalHoldTest.orderKeepsItsTargetsIfAnAcceptedMetadataLossDropsTheirHolds`, `LostHoldTransferTest`, `PropertyTransferTest.successorDistinguishesALostHoldFromAReleasedOne` and `backupDistinguishesALostHoldFromAReleasedOne`.
