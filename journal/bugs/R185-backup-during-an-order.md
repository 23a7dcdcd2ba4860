# R185: A backup that overlapped an order restored it as failed, or with too few targets

**Found by** an independent test, run by a model.

**Symptom.** After a restore into a new cluster, an order that had been running at the start of the backup was `failed`, or its signed receipt counted 4 of its 6 targets.

**Cause.** A backup reads the records [first](E1-restored-receipt-lacks-its-purge.md). Its later scan read the purge of the order's request, so the order could not resume, or some of its purges without its decision, so a new scan found fewer matches.

**Fix.** After that scan, a backup reads the records of those orders again. For each one that is saved by then, it adds the rule and the covers that name it, as a newer registry export would.

**Rejected option.** Waiting for the orders before the scan, which has no bound.

**Cost.** Only if an order was running: two more passes over the local documents, and one over the registry. A restore treats such an order as [later than the backup](../../docs/guide/backup.md#later-selector-orders). Earlier files keep the fault.

**Test.** `OverlappingOrderTest`
