# H21: a deletion below the disk reserve never ended

**Found by** an independent test of the backup tools, run by a model.

**Symptom.** `DELETE` of a database with one receipt answered 202, and all bodies remained.

**Cause.** A deletion first copies the registry, receipts included, and each receipt was refused as a write.

**Fix.** Merges of hidden documents use the reserve, by the rule in `H20-orders-refused-below-reserve.md`.

**Cost.** None beyond that rule. Receipts that exceed its bound still delay the deletion until purges free space.

**Tests.** `FullDiskTest.revokesUsersAndDeletesADatabaseWithAReceiptBelowTheReserve`.
