# A selector order finished on another database

## Found by

An independent test of combined features on real processes, run by a model.

## Symptom

A database was deleted while a selector order ran, and then restored. The receipt said `erased` with 20,000 live matches. An order with 5,000 matches
and `max_matches` 1,000 made the restore purge all 5,000.

## Cause

A deletion copies unfinished orders to the retained registry, which has no documents. `OrphanSearch` resumed the order there. It counted 0 matches,
stored its suppression entry and became `erased`.

## Fix

The order stores the instance of the database that it scans, which covers the database id and the cluster id. On any other instance it first purges
the targets that it had already stored. In a retained registry, or a database created from one, it then fails without an entry. In a restored database
it counts and scans from the start. An order that release 0.3.0 stored has no instance, and takes the same path. Orders by ids continue, because their
covers do not depend on a scan.

By reading, the search for late leaves had the same mistake: it accepted the change token of a lost cluster. It now starts at 0 after any restore.

## Rejected options

- Not resuming orders in a retained registry: a later creation of the name would run the order on unrelated documents, and the selector would stay on
  disk.
- Failing on every other database was the first fix. `BackupTest.selectorOrdersDuringARestoreApplyToTheLoadedBackup` showed that it fails ordinary
  orders during a restore.

## Cost

One more member of the stored order, and one hidden record for each re-creation. A selector order that is running during a restore or the upgrade
repeats its scan.

## Test

`OrderEvidenceTest.orderThatResumesAfterADeletionFailsWithoutAnEntry`
