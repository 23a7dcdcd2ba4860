# `verify` failed after the deletion of a database

## Found by

An independent test of changes of the topology on real processes, run by a model.

## Symptom

`verify` exited with 1 once a database with a purge had been deleted.

## Cause

It listed the hidden databases, whose names no request resolves.

## Fix

It verifies the databases that serve.

## Cost

A retained registry is verified only once its name is created again.

## Test

`RestoreContentTest.verifySkipsTheRegistryOfADeletedDatabase`
