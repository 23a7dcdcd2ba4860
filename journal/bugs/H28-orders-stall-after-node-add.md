# Selector orders stalled after `node add`

## Found by

An independent test of topology changes on real processes, run by a model.

## Symptom

After all three copies of a shard had moved under a stream of orders, a new order stayed `running` for up to 140 s.

## Cause

`MatchCounter` passed the placement of its first request to every later scan of the queue, and `ShardRouter` kept asking the former holders. A change
feed that never waits, the raise of the fences and the scan of a deletion kept their first placement too.

## Fix

`ShardRouter` takes the placement from the current metadata for each attempt. An order's scan of a deleted or replaced database ends at once.

## Cost

One map lookup for each query.

## Test

`ConcurrentOrderTest.scanAndFenceUseTheCurrentPlacementAfterEveryCopyHasMoved`
