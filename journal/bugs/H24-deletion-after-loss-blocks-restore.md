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

The first version accepted the loss even if the restore was then refused, as for an invalid or occupied name. An independent test, run by a model,
found that in the code. The request now evaluates the restore's preconditions first.

A restore can still be interrupted after that. So it first marks the retained registry as incomplete, and creating the name gets 409 until a restore
succeeds or the registry is erased.

## Rejected options

Refusing the `DELETE`: the operator would have to accept the loss in a database that still serves.

## Cost

One more request, and two more metadata commands after a loss.

## Test

`RestoreContentTest.restoreFinishesADeletionThatWaitsForLostDisks`
