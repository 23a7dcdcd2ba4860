# An unacknowledged write outlasted an order with `leaves_only`

## Found by

The limits that [the design of the fences](../order-fences.md) recorded, checked by a model that had not written it.

## Symptom

In the simulator, a matching write that only a stopped copy held was served after the order was `erased`.

## Cause

The fence and the search for late leaves were tied to the suppression entry, because the search tested leaves against it. Neither needs hashes.

## Fix

Every selector order raises the fence and searches. Without an entry, the order keeps its selector until a search has covered a placement without
moves, and purges it before the final audit. If the selector reads `_conflicts` and matches a late leaf, or exceeds its cost limit on one, the order
fails and purges nothing more.

The rest of the earlier argument holds:

- A device or a backup can return a superseded revision after such an order. To refuse it, the cluster would have to keep the range or pattern, which
  `erased` rules out. The same holds for the selectors that releases before 0.3.0 erased.
- The resend of a live coordinator has [its own fix](K7-resend-of-an-earlier-write.md).

## Cost

Reasoned, not measured: such an order waits up to a second for its fence, and scans once more. While a copy is down it keeps its selector, so later
orders of the database wait too.

## Test

`LateWriteTest.orderWithoutAnEntryPurgesAnUnsavedMatchAndErasesItsSelector`.

**Still open:** [a device can add a match](K7-backup-before-an-erased-selector.md). See also
[the remounted directory](K7-remounted-directory-returns-unsaved-match.md).
