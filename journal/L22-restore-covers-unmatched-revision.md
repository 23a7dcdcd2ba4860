# Restoring an older backup purged a revision of a later one

## Found by

An independent test of the backup tools on real processes, run by a model.

## Symptom

A record was corrected from one patient to another, and the first was erased. After restoring the older backup and then the latest, the corrected
record was missing.

## Cause

The first restore closed the whole epoch of a match, and the second inherited that watermark.

## Fix

The restore covers exactly the leaves of a matching document and their ancestors. A device's revision that descends from them is still
refused, because it attaches to no stored tree.

## Cost

Reasoned, not measured: such a document takes one cover for each known revision instead of one watermark, and a new document under its id starts at
generation 1.

## Still open

If a leaf that did not match is the same revision in both backups, beside a matching leaf in the older one, it is still lost. Leaving it uncovered
was tried, and let the purged document return ([N92](N92-conflict-of-suppressed-document-returns.md)).
`RestoreContentTest.expectedFailureLaterBackupRestoresTheConflictOfAMatchingLeaf` shows it.

## Test

`RestoreContentTest.restoreOfAnOlderBackupDoesNotCoverARevisionThatNoOrderMatched`
