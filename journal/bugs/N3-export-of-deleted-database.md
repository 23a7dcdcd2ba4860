# `export` succeeded although its database was deleted

## Found by

An independent test of the operator's tools on real processes, run by a model.

## Symptom

With `--overwrite`, 9 lines replaced a complete export of 200.

## Cause

Each 404 counted as a document that was deleted meanwhile.

## Fix

The command compares the database's `instance_start_time` before it commits the file.

## Cost

Two more requests.

## Test

`FileCommandsTest.exportFailsIfItsDatabaseIsReplaced`
