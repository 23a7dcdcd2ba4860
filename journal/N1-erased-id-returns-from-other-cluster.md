# An id erased on a standby returned with the primary's backup

## Found by

An independent test of the operator's tools on real processes, run by a model.

## Symptom

A standby restored a backup. The primary purged and re-created an id, and wrote a second backup. The standby erased the id, restored that backup, and
served the id under an `erased` receipt.

## Cause

The order closed the epoch that the standby knew, and the backup held the next one.

## Fix

In a restored database, an order by id stores a backup number for each target, and raises the backup counter to it. A restore omits a re-created
document if its backup is not above that number. Only the clocks order the events of two clusters.

This does not reach a plain `_purge`, an order in a database that this release did not restore, or an order that arrives after the restore has loaded
the document.

## Rejected options

Closing an epoch that follows the clock: a delayed order would then remove a document that was re-created after another purge. Refusing the restore:
the covers do not distinguish this case from the ordinary refresh of a standby.

## Cost

Reasoned, not measured: in a restored database, an order by id makes two purges and two registry entries for each target.

## Test

`RestoreContentTest.orderByIdAppliesToAnEpochThatOnlyAnEarlierBackupKnows`. The same class has an expected failure for a plain `_purge`.
