# A slow command replaced a newer file without `--overwrite`

## Found by

An independent test of the backup tools on real processes, run by a model.

## Symptom

Of two overlapping registry exports, the older one replaced the newer one.

## Cause

The file was checked only at the start.

## Fix

It is checked again between the sync and the rename. The command holds a lock on `<file>.purgedb-lock` from that check through the
rename, and deletes the lock file once the target exists. The check alone left a race of a few system calls.

## Rejected options

A hard link, which is atomic, but which many file systems for backups lack. Reserving the name with an empty file, which a crash would leave behind.

## Cost

The directory must support file locks.

## Test

`FileCommandsTest.fileThatAppearsDuringACommandIsNotReplaced` and `checkAndRenameNeedTheLockOfTheFile`. The race itself was not reproduced.
