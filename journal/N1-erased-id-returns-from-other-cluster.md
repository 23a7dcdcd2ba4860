# An id erased on a standby returned with the primary's backup

## Found by

An independent test of the operator's tools on real processes, run by a model.

## Symptom

A standby restored a backup. The primary purged and re-created an id, and wrote a second backup. The standby erased the id, restored that backup, and
served the id under an `erased` receipt.

## Cause

The order closed the epoch that the standby knew, and the backup held the next one.

## Fix

In a restored database, an order by id and a `_purge` with `"*"` store a backup number for each id, and raise the backup counter to it. A restore
omits a re-created document if its backup is not above that number, and [covers it](N132-standby-serves-erased-id.md) once the replaced database is frozen. Only the
clocks order the events of two clusters. A purge by revision needs no number, because it names the tree that it removes.

## Still open

A database that this release did not restore, such as the original in a failback, stores no numbers. Its covers are the same whether the purge
preceded or followed the other cluster's re-creation, so no restore can decide about the purges that it already holds.

## Rejected options

None of these was built.

- Closing an epoch that follows the clock: a delayed order would remove a document that was re-created after another purge.
- Refusing the restore: the covers do not distinguish this case from the ordinary refresh of a standby.
- Storing the numbers in every database: it would close the open case for new purges, and double the work and registry size of every erasure.

## Cost

Reasoned, not measured: in a restored database, each such id takes two purges and two registry entries, and also needs a quorum of the shards of its
record and of the counter. The command keeps about 250 bytes for each re-created document of a backup.

## Test

`RestoreContentTest.orderByIdAndPurgeApplyToAnEpochThatOnlyAnEarlierBackupKnows` and
`ReplacedDatabaseTest.purgeDuringARestoreRemovesALoadedDocumentOfALaterEpoch`. The second class has the expected failure for the open case.
