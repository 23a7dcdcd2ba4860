# D100: a hold that was lost with the metadata counted as released

**Found by** a reading of the code by a model, and reproduced in the simulator.

**Symptom.** `accept-loss` continued from metadata that lacked a legal hold. Within a second, the orders that the hold had retained purged their targets, before the operator could place it again.

**Cause.** `RetentionJob` inferred a release from the absence of the hold.

**Fix.** From feature level 6, a database that is older than an accepted loss of metadata records the name of each hold that it releases. There, an order purges no retained target while one of its holds is missing without such a record.
The operator places the holds again under their names, which the receipt and the log give. The warning of `accept-loss` now mentions holds.

**A gap in that fix** (D213), found by an independent test, run by a model. The successor of a reshard or of `restore --replace` has a newer id, so it purged the targets.
It now inherits a marker and the recorded releases. A release from before a further loss no longer counts, because a lost change may have reused the name.

**Limits.** Backups and standbys do not carry the marker, so place the holds again before a restore into another cluster or a promotion. A lost hold protects nothing against other requests, since no disk has its scope. An order whose hold was released just before the loss also waits, until a hold of that name is placed and released.

**Cost.** One small property for each released name, only in such a database.

**Test.** `LegalHoldTest.orderKeepsItsTargetsIfAnAcceptedMetadataLossDropsTheirHolds`, `PropertyTransferTest.successorDistinguishesALostHoldFromAReleasedOne`.
