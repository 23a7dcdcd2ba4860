# Consumer registration was not atomic

## Found by

An independent test of erasure orders on real processes, run by a model.

## Symptom

Concurrent registrations gave a database 47 consumers. Two of one name both got 201, and one cursor then got 410.

## Cause

`PurgeFeed` checked the name and the limit on a state that it had read, and then set the property without a condition.

## Fix

The new metadata command `SetConsumer` makes both checks when it is applied. A removal names the token that it read, so a delayed one cannot remove a
later registration.

## Cost

A new command in the Raft log.

## Test

`ConsumerRegistrationTest`
