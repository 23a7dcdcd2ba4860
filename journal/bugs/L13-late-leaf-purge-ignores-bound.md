# An order purged saved documents beyond `max_matches`, and did not count them

## Found by

An independent test of erasure orders on real processes, run by a model.

## Symptom

An order with `max_matches` 1 purged 101 documents and reported 1. The other 100 were written 0.3 s after its 202.

## Cause

The fence is raised up to a second after the last scan. Writes in between are saved with the old number, so `LateLeafPurger`, which is meant for
unacknowledged writes, purged them without a bound or a count.

## Fix

The order scans once more after the fence and before `saved`. That scan finds every write that was saved below the fence, and treats it as a target.
Above `max_matches` the order fails, purges none of them, and runs no search for late leaves.

## Cost

Reasoned, not measured: one more scan of about a second of changes for each selector order with an entry.

## Test

`OrderEvidenceTest.writesThatAreSavedBeforeTheFenceAreCountedAndBounded`
