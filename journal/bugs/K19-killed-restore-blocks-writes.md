# A killed restore blocked writes and orders until `abort-restore`

## Found by

A reading of the documentation by a model.

## Symptom

After `kill -9` of the command, the old database could refuse writes and purges for ever, and orders stayed `saved`.

## Cause

Only the command ended a restore.

## Fix

The command writes a heartbeat into the metadata every 15 s, and any node aborts a restore whose heartbeat has not changed for 5 minutes. The
creation of the staging database counts as a heartbeat. The command therefore sends them while its first request still merges retained registries.

## Rejected options

A timer on the node that gets the requests, which a restart or a load balancer would defeat.

## Cost

Reasoned, not measured: one metadata command every 15 s during a restore. A command that is suspended for 5 minutes fails.

## Test

`ReplacedDatabaseTest.frozenRestoreIsAbortedOnlyOnceItsHeartbeatsStop` and `restoreWithoutAnyHeartbeatIsAborted`
