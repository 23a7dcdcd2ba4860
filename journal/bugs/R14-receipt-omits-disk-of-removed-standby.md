# R14: After `standby remove`, receipts omitted the replaced disks of the standby's cluster

**Found by** an independent test, run by a model.

**Symptom.** `verify-receipt` passed while a former data directory of the standby held the patient.

**Cause.** The peer's disks reached a receipt only through the audit of each order, which ends with the link.

**Fix.** After the erasure, the primary asks whether the peer has an unerased disk, and then marks the database as `--force` does. That mark already survives restores and deletions. A peer of release 0.5.0 cannot answer, and leaves no mark.

**Test.** `StandbyLinkTest.receiptListsThePeerAfterItsRemovalIfThatHasReplacedADisk`

**Cost.** Such receipts list `peer_detached`, not the cause of each disk.
