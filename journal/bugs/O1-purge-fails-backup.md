# One purge failed a backup with attachments

## Found by

An independent test of the backup tools on real processes, run by a model.

## Symptom

The backup ended with "No reachable copy has the data of an attachment".

## Cause

The retry timeout of 60 s ran from the start of a page, whose chunks took longer.

## Fix

It runs from the first failure. A repeated page skips the documents whose chunks are written, and progress restarts the timeout.

## Cost

None.

## Test

`FileCommandsTest.retryTimeoutStartsAtTheFirstFailure`
