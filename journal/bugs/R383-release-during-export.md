# R383: an order that was released during an export was restored with a standing receipt

**Found by** an independent test on real processes, run by a model. Release 0.5.0 has it.

**Symptom.** After a restore into a new cluster, the receipt said `"standing":true`, and writes of its targets and matches got 201.

**Cause.** An export or a backup reads the receipts, and then the rules. A release between the two reached only the file's rules.

**Fix.** `BackupPreamble` reads those receipts again, before any other state, so the file also has the purges that they report. A receipt records a release only after the last shard.
Until then the release has a request, which the file gets instead, and from which the restored database finishes it. The restore ignores a later purge of that request in the same file (`ReleaseRequestFilter`).
The first fix repeated the scan for 3 s, and missed a slower release.
The command then reads their rules again: with the receipts alone, 1 of 60 orders was restored as released while one shard still refused its target.
Writing such a rule as enforced was rejected: a database that this bug has damaged would lose its later records to the order.

**Tests.** `OverlappingOrderTest.backupHoldsTheReleasedReceiptOfEachReleasedRule`, `OverlappingOrderTest.restoreGetsTheRequestOfAReleaseThatOutlastsThePreamble` and `RestoredRuleTest.restoreFinishesTheReleaseWhoseRequestItsFileHolds`.

**Cost.** None without such a release. A database with such a receipt adds two scans of the receipts to each backup, until the release is repeated.
