# A deletion after two lost disks blocked the restore

## Found by

An independent test of the backup tools on real processes, run by a model.

## Symptom

The documented remedy did not complete: `DELETE` got 202, and every restore got 503.

## Cause

The deletion must copy the registry from shards that refuse service.

## Fix

A restore with `--registry` first accepts the loss in the database that is being deleted, if that has the hash key of the backup, and finishes the
deletion. The operator has confirmed by then that the file holds every purge, and the purges on the remaining copy are merged too. Until a restore,
`accept-loss` or the return of a disk, the deletion waits, and so does the erasure of its bodies.

## Rejected options

Refusing the `DELETE`: the operator would have to accept the loss in a database that still serves.

## Cost

One more request. If that restore is then aborted, the retained registry may lack the lost purges.

## Test

`RestoreContentTest.restoreFinishesADeletionThatWaitsForLostDisks`
