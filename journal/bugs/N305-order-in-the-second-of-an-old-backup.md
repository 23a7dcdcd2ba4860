# N305: an order in the second of another cluster's old backup does not apply

**Found by** an independent test of the fix for N304, run by a model.

**Symptom.** A primary on 0.2.0 purged and re-created an id, and wrote a backup. A standby erased the id within the same second, restored that backup, and served the id.

**Cause.** That backup's header has only whole seconds, and an order of the same second counts as earlier.

**Fix.** An order of the same second counts as later, as for a numbered backup. Only an order that a release before 0.4.0 accepted is dated one second earlier: no other can be in such a backup, so [N304](N304-old-backup-precedes-every-order.md) stays fixed.
Running and finished orders now use the same comparison.

**Cost** (reasoned). None. An order of an earlier release in that second remains a case of [N1](N1-standby-restore-returns-erased-patient.md).

**Tests.** `UnnumberedBackupTest`, and `ReplacedDatabaseTest.orderAppliesOnlyToAnEarlierBackupWithoutANumber`.
