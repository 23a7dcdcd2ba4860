# H20: erasure orders got 507 below the disk reserve

**Found by** two independent tests, of storage faults and of erasure, run by models.

**Symptom.** `_purge` worked, but every order got 507. Reading the code showed that a saved order could not finish, and that no user could be deleted.

**Cause.** Orders, receipts and users are documents, and every new leaf counted as a write.

**Fix.** `DiskReserve` admits hidden documents and changes of existing users down to half of the reserve, and after that while they fit in the ready segments
beside purges and compaction. Without a bound, large orders would take the space that their purges need.

**Cost.** Half of the reserve may go to these records. An order that does not fit still gets 507, before any effect.

**Tests.** `DiskReserveTest`, and `FullDiskTest.revokesUsersAndDeletesADatabaseWithAReceiptBelowTheReserve`.
