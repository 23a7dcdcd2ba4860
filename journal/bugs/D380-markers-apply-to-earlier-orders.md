# D380: after a restore, an order from before the backup refused a later record

**Found by** an independent test on real processes, run by a model. The second fix of [D110](D110-repeated-order-removes-later-records.md) caused it in a new cluster.

**Symptom.** A selector order was released, and a backup followed. A device then created a record of that patient, and another client edited it. After the restore, the device's first revision and its offline edits got 403.

**Cause.** The restore stored the [discarded history](../discarded-history.md) if the registry had any selector rule, and every released rule refuses the ancestors of a marked leaf. An order that preceded the backup needs no marker, because the backup has every revision that preceded it.

**Fix.** `RestoreSource` uploads the markers of all documents only if a selector order was saved after the backup, has failed, or is unfinished.

**What remains.** With such an order, the markers also apply to the earlier orders. By the code, so do those that `restore --replace` and a deletion take from the former database, as in 0.5.0. The device keeps its record, and an ordinary write stores it.
Without the markers, a device could store an erased revision, which is worse. The fix left to try is a marker that names the oldest order to which it applies. That changes the format of covers and their merge.

**Test.** `LaterOrderRestoreTest.orderThatPrecededTheBackupRefusesNoLaterRecord`. Its case with a later order is an expected failure.

**Cost.** None.
