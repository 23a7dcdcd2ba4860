# A node with stale metadata answered 410 to a valid cursor

## Found by

An independent test of clients on real processes, run by a model.

## Symptom

A consumer was registered again while a node was paused. That node answered 410 to the new cursor, and 200 three seconds later.

## Cause

`PurgeFeed` compared the cursor with the cached registration.

## Fix

It reads the latest metadata before it refuses a cursor as belonging to another registration.

## Cost

That refusal needs a majority of the voters.

## Test

`ConsumerRegistrationTest.nodeWithAStaleRegistrationAcceptsTheNewCursor`
