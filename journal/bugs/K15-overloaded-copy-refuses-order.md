# An overloaded copy made the submission of an order fail

## Found by

A review of the code before release 0.3.0, by a model.

## Symptom

In the simulator, an order by ids through a node without copies got 503 while the copies had a standing write queue of 1.1 s.

## Cause

The submission read its ids and stored the order in the write class. An overloaded copy sheds forwarded reads of that class, and its other messages
time out in the queue.

## Fix

Those reads and the two writes run in the control class, which has the weight of point reads and is never shed. The digest of the ids and the purges
stay in the write class, where an accepted order retries.

## Rejected options

Reading from the copies directly after a forwarded read is shed was tried first. The submission still timed out in the same queue.

## Cost

Reasoned, not measured: a submission competes with point reads, with at most 256 reads in flight.

## Test

`ErasureOrderTest.orderIsAcceptedWhileTheCopiesShedWrites`
