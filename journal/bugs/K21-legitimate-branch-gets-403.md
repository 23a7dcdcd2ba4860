# Legitimate branches got 403 after a selector order

## Found by

The limits that [the design of the fences](../order-fences.md) recorded, checked by a model that had not written it.

## Symptom

A device's matching branch of a document from after the order got 403 after any restore, after a purge by revision, and after 16 edits with an order
between each two.

## Cause

In each case the guard read the fence number 0, although better evidence existed.

## Fix

- A restored or re-created database raises its fences to the counter before it serves, so its writes count as later than every earlier order.
- A branch point that was stored after the order was also superseded after it, whichever child was purged. That holds until the history is stemmed.
- A history merges its oldest runs into one with their lowest number, and no longer drops them.

The guard still refuses where the evidence is gone: after the restore of a backup older than the order and, in a document older than the order, after
those purges or edits. Accepting there could return erased content. A purged branch that a device has extended keeps winning on that device, because
the replication protocol cannot remove a revision.

## Cost

One raise of the fences for each restore or re-creation, and about 5 bytes in a leaf with over 16 runs.

## Test

`DatabaseDeletionTest.recreatedDatabaseSuppressesOnlyTheDocumentsFromBeforeAnOrder`,
`SuppressionTest.documentFromAfterTheOrderAdmitsABranchAfterAPurgeByRevision` and `FenceHistoryTest`

## Still open

That guard is gone since 0.5.0. A released order now admits a replicated match only if it extends a leaf, or inherits an [exemption](../exemption-generation.md). So a matching branch of a superseded revision gets 403, unless a match superseded that revision after the release.

The refusal must stay wherever the branch point may have matched, because the branch is then an edit of an erased record. The branch point's body is gone, so only a recorded fact can show that it was still a leaf after the order.
A write that matches no rule records none, so no fix exists for stored documents. For new writes, these options were judged on paper:

| Record in each leaf | Why it was not built |
|---|---|
| The digest of the rule set | Any later order changes it, so it proves nothing in a database with frequent orders |
| The time of the write, to compare with the order's | A fast clock would admit an edit of an erased record |
| A count of the shard's orders, for each generation | It is the one left to try. Orders need one sequence in each shard that survives restores, reshards and rejoins, and an error in it undoes an erasure |

The device keeps its edit, and an ordinary update stores it. `SuppressionTest.documentFromBeforeTheOrderAdmitsALaterBranchAfterAPurgeByRevision` and
`expectedFailureEditOfARevisionThatWasSupersededAfterTheOrderIsStored` are expected to fail.
