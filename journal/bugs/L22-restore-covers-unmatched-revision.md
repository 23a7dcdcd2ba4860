# Restoring an older backup purged a revision of a later one

## Found by

An independent test of the backup tools on real processes, run by a model.

## Symptom

A record was corrected from one patient to another, and the first was erased. After restoring the older backup and then the latest, the corrected
record was missing.

## Cause

The first restore closed the whole epoch of a match, and the second inherited that watermark.

## Fix

The restore covers exactly the matching leaves; [their ancestors](D186-omission-covers-valid-ancestor.md) are omitted. A device's revision that descends from them is still refused.

A leaf that did not match gets an omission marker: an exact cover under another hash key, which refuses a replicated revision but removes no leaf in
a merge. So a later backup restores that leaf. An order that arrives during a restore covers every loaded leaf, as it would after the restore.

## Failed attempts

Leaving the other leaves uncovered let the purged document return by replication ([N92](N92-conflict-of-suppressed-document-returns.md)). Covering
them lost them from later backups again.

## Cost

Reasoned, not measured: such a document takes one cover for each known revision instead of one watermark.
A replicated write to a document with exact covers makes one more lookup for each new revision.

## Test

`RestoreContentTest.restoreOfAnOlderBackupDoesNotCoverARevisionThatNoOrderMatched` and `conflictOfAMatchingLeafReturnsOnlyWithALaterBackup`;
`ReplacedDatabaseTest.orderDuringARestoreRemovesEveryLoadedLeafOfAMatch`.
