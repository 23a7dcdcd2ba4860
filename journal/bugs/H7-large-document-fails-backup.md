# One document with long histories failed every backup

## Found by

A developer, with the document that had blocked catch-up.

## Symptom

`backup` reported "a frame of 139201711 bytes exceeds the limit".

## Cause

A frame could have 64 MiB, less than a document with its histories.

## Fix

The limit is that of a message between nodes, 1 GiB.

## Cost

Reasoned, not measured: the command and one node hold such a document in memory several times.

## Test

`FileCommandsTest.frameHoldsADocumentWithLongHistories`
