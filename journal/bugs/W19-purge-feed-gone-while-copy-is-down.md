# The purge feed answered 410 while a copy restarted

## Found by

An independent test of topology changes on real processes, run by a model.

## Symptom

Two copies of a shard had moved while a consumer was behind, and the third was stopped. The read got 410, and 200 after the restart.

## Cause

A copy gave the same answer for an expired checkpoint and for a position of its predecessor, and two such answers counted as final.

## Fix

An expiry has its own status. A read gets 410 if a majority has expired the consumer or no copy can answer the cursor, and otherwise 503.

## Cost

One more status in the node protocol. A cursor that precedes discarded records gets 503 and not 410 while a copy is down.

## Test

`ConsumerRegistrationTest.feedWaitsForTheOnlyCopyThatHasNotMoved`
