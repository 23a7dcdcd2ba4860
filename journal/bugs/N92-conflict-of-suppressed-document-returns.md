# A document that a restore purged returned by replication

## Found by

An independent test of the restore fixes on real processes, run by a model.

## Symptom

A restore purged a document with two roots, of which one matched a selector order. A replicator stored the other root again.

## Cause

The fix of L22 gave the leaves that did not match no cover.

## Fix

Each leaf that did not match gets an [omission marker](L22-restore-covers-unmatched-revision.md), which refuses it from a replicator. The first fix
covered those leaves, and so lost them from later backups.

## Cost

One registry entry for each such leaf.

## Test

`RestoreContentTest.conflictOfAMatchingLeafReturnsOnlyWithALaterBackup`
