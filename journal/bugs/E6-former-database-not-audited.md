# A receipt said `erased` while a stopped node held the former database

## Found by

An independent test of erasure orders on real processes, run by a model.

## Symptom

A database without purges was deleted, created and loaded again while a node was down. An order became `erased` while that node held the same
document.

## Cause

Orders wait for the dropped databases that the metadata tracks, but a deletion tracked its database only if it retained a registry.
`erase_registry=true` never did.

## Fix

Both kinds of deletion submit the new command `TrackDatabase` before they drop anything. The first member audits the tracked databases every 20 s, so
the entries also go away in a cluster without orders.

## Rejected options

- Changing `FinishDeletion`: Raft logs replay it.
- The property command that restores use: it is refused when the metadata is full, which would block the deletion that frees it.

## Cost

One more metadata command for a deletion, and one when its files are gone. After a deletion, every order waits for every node until each has confirmed
it once.

## Test

`OrderEvidenceTest.orderWaitsForAStoppedHolderOfTheFormerDatabase` and `deletedDatabaseIsUntrackedWithoutAnOrder`
