# A document that a restore purged returned by replication

## Found by

An independent test of the restore fixes on real processes, run by a model.

## Symptom

A restore purged a document with two roots, of which one matched a selector order. A replicator stored the other root again.

## Cause

The fix of L22 gave the leaves that did not match no cover.

## Fix

The restore covers every leaf of the backup's document. Undoing the fix of L22 was rejected, because its watermark also covers the descendants in
later backups.

## Cost

A part of L22 is open again, as in 0.3.0: a leaf that did not match is missing from a later backup that holds the same revision and is restored
afterwards. The return of a purged document is worse.

## Test

`RestoreContentTest.restoreCoversTheConflictOfAMatchingLeaf`
