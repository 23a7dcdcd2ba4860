# A re-created database refused a device's new documents

## Found by

An independent test of erasure orders on real processes, run by a model.

## Symptom

After DELETE and PUT of a database, every new replicated document that matched an earlier selector order got 403.

## Cause

The deletion discards the tombstones and histories that tell a document from before the order from a new one, so the creation recorded a history gap
over all earlier orders.

## Fix

If the database has a suppression entry, the deletion scans it. For each document with a superseded revision it stores a registry entry, under a hash
of its key, with the fence number of its creation (`FormerDocuments`). The gap then applies only to those documents, and only to the orders after
their creation. A registry that release 0.3.0 retained has no such records, and keeps the whole gap.

## Rejected options

Recording no gap: a device could then return a record that was deleted before the order, under an `erased` receipt.

## Cost

Reasoned, not measured: the deletion of such a database reads every document once, and the name is unavailable until then. The registry grows by one
entry for each edited or deleted document, for good. The holder of the hash key can confirm a guessed id with it.

## Test

`DatabaseDeletionTest.recreatedDatabaseSuppressesOnlyTheDocumentsFromBeforeAnOrder` and
`SuppressionTest.deletionWithAStoppedCopyRecordsTheFormerDocuments`
