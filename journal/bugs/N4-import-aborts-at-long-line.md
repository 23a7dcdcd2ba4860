# One long line ended `import`

## Found by

An independent test of the operator's tools on real processes, run by a model.

## Symptom

A line above 63 MiB ended the command, and the 501 lines before it were not stored.

## Cause

The reader threw an exception, so the pending batch was never sent.

## Fix

It skips the line and reports it like any other failed line.

## Cost

None.

## Test

`BackupTest.importStoresTheLinesAroundOneThatIsTooLong`
