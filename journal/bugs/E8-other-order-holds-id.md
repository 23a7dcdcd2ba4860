# A receipt said `erased` while another order's document held the id

## Found by

An independent test of erasure orders on real processes, run by a model.

## Symptom

An order of one id became `erased` while a running order of 200,000 ids had the same id in three segment files.

## Cause

The audit covered only the order's own document and the shards of its targets.

## Fix

Before its final audit, a saved order passes the `OrderBarrier`: every order of the database that was stored at that time must have purged its
document. The audit then also covers the shards that held the documents of unfinished orders. Meanwhile `owed` has the task `await_orders`.

## Rejected options

- Waiting only for orders that share an id: a saved order has no ids left, and the superseded batches of a selector order cannot be read.
- Storing hashes of the ids: a purge needs the id itself, for the purge feed.

## Cost

Reasoned, not measured. `erased` takes at least 100 ms longer, and waits for the longest concurrent scan of a selector order. A stopped node now also
holds up an order without a target on it, if it holds the document of another unfinished order. While orders wait, their coordinator lists the open
orders during a tenth of the time. `saved` and the erasure of bodies are not delayed.

## Test

`OrderEvidenceTest.orderWaitsForARunningOrderThatHoldsItsId`
