# A selector order during a restore left a matching document

## Found by

An independent test of the restore fixes on real processes, run by a model.

## Symptom

A backup held two leaves, of which one matched an order that arrived after the restore had loaded them. The receipt said `erased`, and the restored
database served the other leaf.

## Cause

The fix of L22 covered only the matching leaves and omitted the others. An omission removes nothing from a state that is already loaded.

## Fix

The recheck covers every loaded leaf of a matching document and their ancestors. Descendants stay uncovered.

## Cost

That of [N92](N92-conflict-of-suppressed-document-returns.md).

## Test

`ReplacedDatabaseTest.orderDuringARestoreRemovesEveryLoadedLeafOfAMatch`
