# A restored receipt said `erased` for a live document

## Found by

An independent test of the backup tools on real processes, run by a model.

## Symptom

Orders ran during a backup. After its restore into a new cluster, 2 to 5 of about 65 signed receipts said `erased` while their document was served.

## Cause

A scan is no snapshot: it read the document before its purge, and the receipt after `saved`.

## Fix

`backup` and `export-registry` first read the receipts and unfinished orders, and the main scan omits their later states. An order that finishes
meanwhile is restored as running, and is repeated or fails.

For a file of 0.3.0 or earlier, `restore` resets each receipt that was saved after the time in the header to `running`. It merges with the receipt of a newer file or of the former database, and otherwise fails.
That compares the clocks of two nodes, but such a file has no other evidence. Refusing it would make the last backup of a lost cluster useless.

## Rejected options

Failing each receipt that was saved after the time in the header, which would depend on two clocks, for new files.

## Cost

Reasoned, not measured: one more pass over the flags of each shard, which loads its local documents.

## Test

`FileCommandsTest.backupHoldsThePurgeOfEachReceiptAndNamesNoOtherOrder` and `UnnumberedBackupTest.orderThatWasSavedDuringTheBackupFails`
