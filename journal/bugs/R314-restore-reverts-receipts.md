# R314: the restore of another cluster's backup reverted receipts

**Found by** an independent test on real processes, run by a model.

**Symptom.** After `restore --replace` of a former primary's backup, a released order said `"standing":true`, and an `erased` one `saved`.

**Cause.** Each update of a receipt stems its history. The former primary had updated it more often, so the merge took the current leaf for a stemmed ancestor, although the versions of two databases are not comparable.

**Fix.** A restore stores every receipt without its stem version. Both leaves then remain, and the record is their merge.
The records of devices keep their versions: a stemmed registration would otherwise return a removed device.

**Test.** `RestoredReceiptTest.backupWithHigherVersionsUndoesNoReleaseOfAReceipt`.

**Cost.** A restored receipt can keep a second leaf until its next update.
