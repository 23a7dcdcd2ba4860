# A slow command replaced a newer file without `--overwrite`

## Found by

An independent test of the backup tools on real processes, run by a model.

## Symptom

Of two overlapping registry exports, the older one replaced the newer one.

## Cause

The file was checked only at the start.

## Fix

It is checked again between the sync and the rename. Two commands that end within the same few system calls can still race.

## Rejected options

A hard link, which is atomic, but which many file systems for backups lack.

## Cost

None.

## Test

`FileCommandsTest.fileThatAppearsDuringACommandIsNotReplaced`
