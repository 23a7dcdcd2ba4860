# A stale freeze confirmation let a restore undo purges

## Found by

An independent test of combined features on real processes, run by a model.

## Symptom

A restore was aborted after its freeze and repeated while one node got its metadata late. Six purges got 201, and their documents were back after the
restore.

## Cause

The confirmation named only the replaced database. The node confirmed with the first freeze, applied the abort, and admitted purges after the last
registry pass. By the code, a deletion accepted the same confirmation, and a node that had never seen the staging database confirmed its rename.

## Fix

A confirmation names the operation: the staging database, or the database that is being deleted. A rename counts only at or above the metadata version
that created the staging database.

## Cost

The meaning of one node message changed.

## Test

`EditGateTest`
