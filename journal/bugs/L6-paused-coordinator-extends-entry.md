# A paused coordinator extended a suppression entry after `saved`

## Found by

An independent test of erasure orders on real processes, run by a model.

## Symptom

The coordinator of 60 selector orders was paused while other nodes saved them. After it resumed, a restore of a later backup purged 44 documents that
were written after `saved`.

## Cause

`SuppressionEntries` read the backup counter whenever it wrote an entry, without evidence that the order was still running.

## Fix

After its scan the order reads the counter, stores the number in its own document with a conditional update, and checks that the receipt is still
`running`. The entry gets only that number, however late it is written. Each batch of targets is stored the same way.

Two coordinators could also store different scan positions under one fixed revision. Each position is now its own leaf, and the search uses the lowest
fence, the only one known to precede `saved`. That part follows from reading the code.

## Rejected options

- A number from before the scan: a backup that begins during the scan would restore the matches.
- The conditional update alone: across a fault, two updates of one revision can both be saved as conflicts.

## Cost

Reasoned, not measured: one more write of the order and one less of the entry, and one read of the receipt for each stored step.

## Test

`OrderEvidenceTest.pausedCoordinatorDoesNotExtendTheEntryOfASavedOrder`
