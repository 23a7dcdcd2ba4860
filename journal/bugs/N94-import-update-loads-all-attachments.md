# `import --update` ran out of memory

## Found by

An independent test of the restore fixes on real processes, run by a model.

## Symptom

200 small lines with stubs of 1.6 GiB of attachments caused an `OutOfMemoryError`. A line that changed only the member order was skipped.

## Cause

The fix of W21 read the stored documents of a whole batch, with attachments, into one array, and compared them without member order.

## Fix

Every comparison reads at most 126 MiB and bisects a batch with a larger response. `--update` reads nothing first for a line with a stub or without
`_rev`, and compares the member order of the body.

## Cost

Reasoned, not measured: each bisection discards the 126 MiB that it read.

## Test

`FileCommandsTest.importSplitsAnOversizedReadAndDoesNotReadForStubs` and `RestoreContentTest.importUpdatesTheMemberOrder`
