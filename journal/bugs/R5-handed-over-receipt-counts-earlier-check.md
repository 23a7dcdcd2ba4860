# R5: A handed-over receipt counted a device check that preceded its purge

**Found by** an independent test, run by a model.

**Symptom.** After a rejoin, an `erased` receipt had `unconfirmed_device_count` 0 while a device held the record.

**Cause.** The receipt kept the position of the former primary, and every check of the current database instance counts for such a position.

**Fix.** `LinkedOrders.mergeReceipts` raises the counter after the purges have arrived, and stores that position in each saved receipt.

**Test.** `HandoverTest.handedOverReceiptExcludesAnEarlierCheckOfADevice`

**Cost.** One write of the counter for each page of receipts.
