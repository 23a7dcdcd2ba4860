# D380: after a restore, an order from before the backup refused a later record

**Found by** an independent test on real processes, run by a model. The second fix of [D110](D110-repeated-order-removes-later-records.md) caused it in a new cluster.

**Symptom.** A selector order was released, and a backup followed. A device then created a record of that patient, and another client edited it. After the restore, the device's first revision and its offline edits got 403.

**Cause.** The restore stored the [discarded history](../discarded-history.md) if the registry had any selector rule, and every released rule refuses the ancestors of a marked leaf. An order that preceded the backup needs no marker, because the backup has every revision that preceded it.

**Fix.** `RestoreSource` uploads the markers of all documents only if a selector order was saved after the backup, has failed, or is unfinished.

**Second fix.** With such an order, and after `restore --replace` or a deletion, the markers still refused the record. A marker now comes with the exemptions of its leaf:
for each order, a keyed hash of that order's id and of the revision from which the leaf is exempt. A descendant of that revision inherits the exemption, as it did in the former database.
The hash is stored as a discarded leaf that matches no revision, so 0.5.0 reads it, and it needs no feature level.

**Rejected, on paper.** A marker that names the oldest order to which it applies. It orders ids by clocks, a deletion cannot know which backup will be restored, and it still refuses the records that followed the release of a later order.

**Tests.** `LaterOrderRestoreTest.orderThatPrecededTheBackupRefusesNoLaterRecord` and `RestoredRuleTest.releasedOrderAdmitsTheDiscardedRevisionsThatFollowedItsRelease`.

**Cost** (from the encoding). About 20 bytes for each exemption of an edited document, in a registry export and in the registry entry of a discarded leaf.
